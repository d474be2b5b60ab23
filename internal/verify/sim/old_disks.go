package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The scenarios of this file have more old disks, or longer sequences of restarts, than a random run.

// formSingleShardMesh returns the group of the only shard, in random order. It is a minority of the mesh.
func (s *simulation) formSingleShardMesh(groupSize int) []*device {
	s.tuning.ShardCount, s.groupSize = 1, groupSize
	s.formMesh(max(s.options.DeviceCount, 2*groupSize+1))
	group := s.listGroupDevices(s.latestView.GetGroup(0))
	shuffleSlice(s.random, group)
	return group
}

// commitAfterBackup backs devices up, and returns a committed job that the backups lack.
func (s *simulation) commitAfterBackup(devices []*device) *trackedJob {
	for _, d := range devices {
		s.backUpDevice(d)
	}
	job, _ := s.commitNewJob(clientWait)
	s.runFor(time.Second)
	return job
}

// runSeveralImages restores images that each claim the epoch of a job which they lack.
// In half of the runs, the current members deliver no copy for a while.
func runSeveralImages(s *simulation) {
	group := s.formSingleShardMesh(7)
	restored := group[:2+s.random.IntN(len(group)-2)]
	s.commitAfterBackup(restored)
	if s.random.drawChance(0.5) {
		duration := 5 * time.Second
		if 2*len(restored) < len(group) {
			duration = 30 * time.Second
		}
		s.addLinkFault(&linkFault{senders: s.selectDevices(restored...).invert(), receivers: allSlots, classes: classSyncReply, endTime: s.now + duration})
	}
	for _, d := range restored {
		s.rollBackDevice(d)
	}
	s.finishScenario()
}

// runRestartedBackups requires that a directory still counts as a copy after its admission and a further restart (C3).
func runRestartedBackups(s *simulation) {
	group := s.formSingleShardMesh(5)
	current, restored := group[0], group[1:]
	job := s.commitAfterBackup(restored)
	s.crashDevices(group)
	for _, d := range restored {
		s.restoreImage(d, d.backup, true)
	}
	s.runFor(20 * time.Second)
	s.crashDevices(restored)
	s.startDevices(restored)
	s.runFor(20 * time.Second)
	s.requestAnswer(s.drawProcess(isReachable), job, nil, verificationWait)
	s.startDevice(current)
	s.finishScenario()
}

// runLostMarks stops all devices directly after a marked write, except the marked one. Store format 2 then had only a flag on disk (V5).
func runLostMarks(s *simulation) {
	group := s.formSingleShardMesh(3)
	others := removeDevices(s.listDevices(), group[0])
	cut := s.startPartition(s.selectDevices(group[0]), false, time.Hour)
	job := s.createJob()
	s.sendRequest(group[1].process, job, s.createPayload(job, sharedProgram, 8), clientWait, func(model.Answer) {
		s.schedule(0, func() { s.crashDevices(others) })
	})
	s.runFor(clientTimeout)
	for _, d := range others {
		store := ledger.New(d.disk)
		if stored := store.GetMarks(); len(stored.Marks) > 0 {
			store.PutMarks(&wire.StoredMarks{Epoch: stored.Epoch, IsIncomplete: true})
			d.image = d.clone()
		}
	}
	s.healPartition(cut)
	s.startDevices(others)
	if s.withholdVerification(group) {
		s.runFor(20 * time.Second)
		s.restartDevice(group[1]) // This ends the interval.
		s.runFor(10 * time.Second)
		s.checkDisks()
		s.linkFaults = nil
	}
	s.finishScenario()
}

// withholdVerification drops the messages of C7 within group on odd seeds, and reports whether it does. After a
// mass restart, C7 would supply a write that a member lacks, and so hide that its coverage was false until then.
func (s *simulation) withholdVerification(group []*device) bool {
	if s.options.Seed%2 == 0 {
		return false
	}
	s.dropMessages(s.selectDevices(group...), s.selectDevices(group...), classOther)
	return true
}
