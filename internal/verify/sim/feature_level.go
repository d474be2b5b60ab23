package sim

import (
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/verify/history"
)

const nextFeatureLevel = model.FirstFeatureLevel + 1

// release is the program on a slot's machine, which outlasts the IDs of its data directory.
type release struct {
	maxFeatureLevel model.FeatureLevel // 0 stands for the first
	// installedLevel is the highest of the views that the machine has installed.
	installedLevel model.FeatureLevel
}

// checkFeatureLevel checks V8 for a view that p installs.
func (p *process) checkFeatureLevel(view *placement.View) {
	level, release := view.Policy.GetFeatureLevel(), &p.device.slot.release
	if level < release.installedLevel && view.ListsProcess(p.peer) {
		p.simulation.fail("level-falls", "%s is a member at feature level %d after level %d", p.device.name, level, release.installedLevel)
	}
	release.installedLevel = max(release.installedLevel, level)
	if level == model.FirstFeatureLevel {
		return
	}
	if lacking := model.ListMembersLackingLevel(view.Members, level); len(lacking) > 0 {
		p.simulation.fail("level-unsupported", "view %d has feature level %d, which %d members lack", view.Epoch, level, len(lacking))
	}
}

// lacksFeatureLevel reports whether the transport of p rejects the device id for its release.
func (p *process) lacksFeatureLevel(id model.DeviceID) bool {
	level := p.core.GetView().Policy.GetFeatureLevel()
	devices := p.simulation.devicesByID[id]
	return level > model.FirstFeatureLevel && len(devices) > 0 && devices[0].slot.release.maxFeatureLevel < level
}

// upgradeDevices restarts devices in turn with a release that supports nextFeatureLevel.
func (s *simulation) upgradeDevices(devices []*device) {
	for _, d := range devices {
		d.slot.release.maxFeatureLevel = nextFeatureLevel
		s.restartDevice(d.slot.device)
		s.runFor(15 * time.Second)
	}
}

// runLevelRise raises the feature level on one side of a fork, which the seed picks, and so in the history that wins
// or in the other. The sides meet before the rest is upgraded, and must end in one history at the higher level.
func runLevelRise(s *simulation) {
	s.tuning.ShardCount = 2
	s.formMesh(s.options.DeviceCount)
	shared, _ := s.commitNewJob(clientWait)
	s.requestAnswer(s.drawProcess(isReachable), shared, nil, clientWait)
	s.runFor(15 * time.Second)
	s.releaseAllHistories()
	s.fork.answers = slices.Clone(s.history.Operations)
	devices := s.listDevices()
	raised, others := devices[:len(devices)/2], devices[len(devices)/2:]
	s.splitHistory(raised, others)
	if s.random.IntN(2) == 0 {
		raised, others = others, raised
	}

	rise, proposer := membership.Amendment{FeatureLevel: nextFeatureLevel}, raised[0].slot
	s.upgradeDevices(raised[:len(raised)-1])
	var err error
	s.callCore(proposer.device.process, func(done func()) {
		proposer.device.process.core.Amend(rise, func(result error) { err = result; done() })
	})
	if !errors.Is(err, membership.ErrAmendmentRefused) {
		s.fail("level-unsupported", "the rise beside a member without the level returned %v; expected a refusal", err)
	}
	s.upgradeDevices(raised[len(raised)-1:])
	s.applyAmendment(proposer.device, rise)
	s.submitJobsToSecondHistory(raised[0], 2, 8, clientWait, history.StatusCommitted)
	s.submitJobsToSecondHistory(others[0], 2, 8, clientWait, history.StatusCommitted)

	s.linkFaults = nil
	s.runFor(15 * time.Second)
	s.upgradeDevices(others)
	s.requireMergedJobs()
	if level := proposer.device.process.core.GetView().Policy.GetFeatureLevel(); level != nextFeatureLevel {
		s.fail("level-falls", "the merged history has feature level %d; expected %d", level, nextFeatureLevel)
	}
}
