package api

import (
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestStatusWarnsIfRepairCannotFollowTheChurn(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		heldSize, uplinkRate int64
		departureCount       int
		interval, uptime     time.Duration
		expectedCause        string // "" for no warning
	}{
		"slow links":            {150e6, 625e3, 120, 5 * time.Second, time.Hour, "needs 17.1 Mbit/s of every uplink, and this device's has carried 5.0"},
		"fast links":            {150e6, 12e6, 120, 5 * time.Second, time.Hour, ""},
		"unmeasured links":      {150e6, 0, 120, 5 * time.Second, time.Hour, "assumed to carry 20.0"},
		"few outputs":           {10e6, 625e3, 120, 5 * time.Second, time.Hour, ""},
		"young node":            {150e6, 625e3, 12, 5 * time.Second, time.Minute, "needs 17.1 Mbit/s"},
		"two failures":          {100e9, 625e3, 2, time.Second, time.Hour, ""},
		"departures of the day": {100e9, 625e3, 24, time.Hour, 24 * time.Hour, ""},
	} {
		status := &node.Status{Status: model.Status{MemberCount: 14, MeanHeldSize: test.heldSize}, UplinkRate: test.uplinkRate, Uptime: test.uptime}
		var view node.View
		for index := range test.departureCount {
			view.Departures = append(view.Departures, node.Departure{Time: now.Add(-time.Duration(index) * test.interval)})
		}
		problems := diagnoseRepairLoad(status, view, now)
		if (len(problems) > 0) != (test.expectedCause != "") || len(problems) > 0 && !strings.Contains(problems[0].Cause, test.expectedCause) {
			t.Errorf("%s: the problems are %+v; expected the cause %q", name, problems, test.expectedCause)
		}
	}
}
