package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// No disk is old when the mild step runs. An hour later one awaited device starts from a backup.
func TestMildRecoveryDoesNotTrustALaterRestore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasMildRecovery, isDetected bool }{
		"copy without the mild step": {false, true}, "copy after the mild step": {true, true}, "image after the mild step": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSeeds(t, func(s *simulation) {
				s.tuning.ShardCount = 1
				s.formMesh(20)
				group := s.listGroupDevices(s.latestView.GetGroup(0))
				others := removeDevices(s.listDevices(), group...)
				marked, holders := group[:3], group[3:]
				s.backUpDevice(holders[0])

				// The power fails for marked about a second before it fails for the other devices.
				s.crashDevices(marked)
				job := s.createJob()
				payload := s.createPayload(job, sharedProgram, 8)
				s.sendRequest(others[0].process, job, payload, clientWait, func(model.Answer) { s.crashDevices(s.listDevices()) })
				s.runFor(2 * clientWait)
				if !job.isCommitted {
					s.fail("set-up", "job %s has not committed before the power loss", job.id)
				}

				s.startDevices(slices.Concat(others, marked))
				s.runFor(30 * time.Second)
				if test.hasMildRecovery {
					s.applyAmendment(others[0], membership.Amendment{TrustsRestarted: true})
				}
				s.runFor(time.Hour)
				s.restoreImage(holders[0], holders[0].backup, test.isDetected)
				s.runFor(30 * time.Second)
				s.requestAnswer(others[1].process, job, payload, clientWait)

				s.startStoppedDevices()
				s.verifyProgress()
			})
		})
	}
}

func TestOneMildRecoveryResumesAMeshOfCopies(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 64
		s.formMesh(60)
		devices := s.listDevices()
		for _, d := range devices {
			s.backUpDevice(d)
		}
		s.crashDevices(devices)
		for _, d := range devices {
			s.restoreImage(d, d.backup, true)
		}
		s.runFor(time.Minute)
		s.applyAmendment(devices[s.random.IntN(len(devices))], membership.Amendment{TrustsRestarted: true})
		s.runFor(time.Minute)
		if share := s.measureUnavailableShare(); share > 0 {
			s.fail("no-progress", "%.1f%% of the shards are blocked; expected none", 100*share)
		}
	})
}

func TestMildRecoveryAdmitsCopiesWhoseRequestsAreLate(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 64
		s.formMesh(20)
		devices := s.listDevices()
		for _, d := range devices {
			s.backUpDevice(d)
			s.restoreImage(d, d.backup, true)
		}
		s.runFor(time.Minute)
		s.addLinkFault(&linkFault{senders: s.selectDevices(devices[12:]...), receivers: allSlots, classes: classJoin, endTime: s.now + 4*time.Second})
		s.applyAmendment(devices[0], membership.Amendment{TrustsRestarted: true})
		s.runFor(time.Minute)
		if share := s.measureUnavailableShare(); share > 0 {
			s.fail("no-progress", "%.1f%% of the shards are blocked; expected none", 100*share)
		}
	})
}
