package node

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// maxDepartureCount exceeds ten minutes of field churn among 4,000 devices.
const maxDepartureCount = 5000

// Departure is a device that has left the view or was evicted, and has not returned.
type Departure struct {
	Member *model.Member
	Time   time.Time
}

// Turnover is what this process has seen of devices that come and go. It is immutable.
type Turnover struct {
	Departures []Departure // oldest first
}

// applyView returns the turnover after view has replaced previous, which may be nil.
func (t *Turnover) applyView(previous, view *placement.View, now time.Time) *Turnover {
	if previous == nil {
		return &Turnover{}
	}
	next := &Turnover{}
	for _, departure := range t.Departures[max(0, len(t.Departures)-maxDepartureCount):] {
		if view.FindPresentMember(departure.Member.Device) == nil {
			next.Departures = append(next.Departures, departure)
		}
	}
	for _, member := range previous.Members {
		if !member.IsAbsent() && view.FindPresentMember(member.Device) == nil {
			next.Departures = append(next.Departures, Departure{member, now})
		}
	}
	return next
}
