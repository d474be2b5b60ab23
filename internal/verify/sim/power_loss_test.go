package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// journal/mass-restart.md gives 0.12% blocked shards when 13 of 20 devices return.
func TestPowerLossBlocksFewShardsAtAnyMoment(t *testing.T) {
	const deviceCount, returnCount, maxShare = 20, 13, 0.02
	for name, cutPower := range map[string]func(*simulation){
		"idle": func(s *simulation) { s.crashDevices(s.listDevices()) },
		"after one marked write": func(s *simulation) {
			job := s.createJob()
			group := s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard()))
			s.crashDevice(group[0])
			s.sendRequest(group[1].process, job, s.createPayload(job, sharedProgram, 8), clientWait, func(model.Answer) { s.crashDevices(s.listDevices()) })
		},
		"between the acceptance of a view and its decision": func(s *simulation) {
			s.crashDevice(s.listDevices()[deviceCount-1])
			s.onSend = func(sent sentMessage) {
				if sent.class == classViewAccept {
					s.onSend = nil
					s.dropMessages(allSlots, allSlots, classViewVote)
					s.schedule(100*time.Millisecond, func() { s.crashDevices(s.listDevices()) })
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSeedCount(t, 3, func(s *simulation) {
				s.tuning.ShardCount = 256
				s.syncPeriodically()
				s.formMesh(deviceCount)
				cutPower(s)
				s.runFor(time.Minute)
				s.linkFaults = nil
				s.startDevices(s.listDevices()[:returnCount])
				s.runFor(history.CommitTimeout)
				if share := s.measureUnavailableShare(); share > maxShare {
					s.applyAmendment(s.listDevices()[0], membership.Amendment{TrustsRestarted: true})
					s.runFor(30 * time.Second)
					t.Errorf("%.1f%% of the shards are blocked, and %.1f%% after the mild step; expected at most %.0f%%", 100*share, 100*s.measureUnavailableShare(), 100*maxShare)
				}
			})
		})
	}
}

// All 20 devices return after a power loss, and one answers rounds but delivers no copy.
func TestMemberThatDeliversNoCopyBlocksNoShard(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 256
		s.formMesh(20)
		devices := s.listDevices()
		s.crashDevices(devices)
		s.dropMessages(s.selectDevices(devices[0]), allSlots, classSyncReply)
		s.startDevices(devices)
		s.runFor(history.CommitTimeout)
		if share := s.measureUnavailableShare(); share > 0 {
			t.Errorf("%.1f%% of the shards are blocked; expected none", 100*share)
		}
	})
}
