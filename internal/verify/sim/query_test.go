package sim

import (
	"maps"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestQueryHasTheAnswerOfEveryRunningMember(t *testing.T) {
	t.Parallel()
	for _, deviceCount := range []int{6, 120} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount = 4
			s.formMesh(deviceCount)
			s.runFor(3 * time.Second)
			devices, expected := s.listDevices(), map[model.DeviceID]bool{}
			for index, d := range devices {
				expected[d.id] = index == 1 || index == 2
				d.process.core.SetQueryResponder(func(query string) bool { return query == "q" && (index == 1 || index == 2) })
			}
			requireAnswers := func(origin *device) {
				var result model.QueryResult
				p := origin.process
				p.scheduleCallback(0, func() {
					p.core.QueryMembers(model.Query{Text: "q"}, func(answered model.QueryResult) { result = answered })
				})
				if !s.runUntil(4*time.Second, func() bool { return result.Objections != nil }) || !maps.Equal(result.Objections, expected) {
					s.fail("query", "the query of %s has the answers %v; expected %v", origin.name, result.Objections, expected)
				}
			}
			requireAnswers(devices[0])
			s.crashDevices(devices[3:4])
			delete(expected, devices[3].id)
			requireAnswers(devices[4])
		})
	}
}
