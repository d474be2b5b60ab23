package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

// applyAmendment requires that amendment succeeds on d.
func (s *simulation) applyAmendment(d *device, amendment membership.Amendment) {
	err, p := membership.ErrAmendmentTimeout, d.process
	s.callCore(p, func(done func()) { p.core.Amend(amendment, func(result error) { err = result; done() }) })
	if err != nil {
		s.fail("set-up", "the amendment on %s returned %v; expected nil", d.name, err)
	}
}

func (s *simulation) abandonDevices(proposer *device, abandoned []*device) {
	var recovery membership.Amendment
	for _, d := range abandoned {
		recovery.Abandoned = append(recovery.Abandoned, d.id)
	}
	s.applyAmendment(proposer, recovery)
}

// submitJobsToSecondHistory submits jobCount new jobs through d, and requires the expected status of each.
func (s *simulation) submitJobsToSecondHistory(d *device, jobCount, inputSize int, wait time.Duration, expected history.Status) (jobs []*trackedJob) {
	for range jobCount {
		job, index := s.createJob(), len(s.fork.answers)
		s.submitToSecondHistory(d.process, s.createPayload(job, sharedProgram, inputSize), wait)
		if !s.runUntil(history.CommitTimeout, func() bool { return len(s.fork.answers) > index }) || s.fork.answers[index].Status != expected {
			s.fail("set-up", "job %s is not %s in the second history", job.id, expected)
		}
		jobs = append(jobs, job)
	}
	return jobs
}

// releaseAllHistories ends the checks that follow one history, for a test that judges by requireMergedJobs.
func (s *simulation) releaseAllHistories() {
	s.fork = &fork{side: s.selectDevices().invert(), viewHashes: map[model.Digest]bool{}}
	for _, d := range s.listDevices() {
		d.isForked = true
	}
}

// splitHistory cuts remnant off for as long as linkFaults is not cleared, and lets it and others abandon each other and destroyed.
func (s *simulation) splitHistory(remnant, others []*device, destroyed ...*device) {
	side := s.selectDevices(remnant...)
	s.dropMessages(side, side.invert(), classAll)
	s.dropMessages(side.invert(), side, classAll)
	s.runFor(time.Second)
	s.abandonDevices(remnant[0], slices.Concat(others, destroyed))
	s.runFor(30 * time.Second)
	s.abandonDevices(others[0], slices.Concat(remnant, destroyed))
	s.runFor(30 * time.Second)
}

// requireMergedJobs requires that all devices become members of one history, whose groups have committed every answered outcome.
func (s *simulation) requireMergedJobs() {
	isMerged := func() bool {
		devices := s.listDevices()
		return !slices.ContainsFunc(devices, func(d *device) bool {
			if d.process == nil || !d.process.core.GetStatus().IsMember || d.process.core.GetView().PresentCount != len(devices) {
				return true
			}
			return slices.ContainsFunc(s.fork.answers, func(answer history.Operation) bool {
				key := model.HashJobID(answer.JobID)
				record := d.readRecord(key)
				return d.process.core.GetView().GetGroup(key.GetShard()).FindDevice(d.id) >= 0 &&
					(record.GetStage() != model.StageCommitted || fingerprintOutcome(record.Outcome) != answer.Outcome)
			})
		})
	}
	if !s.runUntil(2*history.CommitTimeout, isMerged) {
		s.fail("fork-survives", "the devices are not in one history with all jobs after %v", 2*history.CommitTimeout)
	}
}

// runCrossedMoves lets each of two histories in turn meet the other, which has no quorum then and the lower rank, because the
// larger one shrinks in between. The snapshots that both have requested arrive together, while neither has a quorum.
func runCrossedMoves(s *simulation) {
	// Neither side is a majority, so their sizes decide the ranks.
	s.crossMoves(2 - s.options.DeviceCount%2)
}

// crossMoves is runCrossedMoves with destroyedCount further devices, which are destroyed at the split.
func (s *simulation) crossMoves(destroyedCount int) {
	const phaseDuration = 15 * time.Second
	s.tuning.ShardCount = 2
	smallerCount := (s.options.DeviceCount - 1) / 2
	s.formMesh(s.options.DeviceCount + destroyedCount)
	shared, _ := s.commitNewJob(clientWait)
	s.requestAnswer(s.drawProcess(isReachable), shared, nil, clientWait)
	s.runFor(phaseDuration)
	s.releaseAllHistories()
	s.fork.answers = slices.Clone(s.history.Operations)
	devices := s.listDevices()
	smaller, larger := devices[:smallerCount], devices[smallerCount:s.options.DeviceCount]
	for _, d := range devices[s.options.DeviceCount:] {
		s.destroyDevice(d)
	}
	s.splitHistory(smaller, larger, devices[s.options.DeviceCount:]...)
	s.submitJobsToSecondHistory(smaller[0], 1, 8, clientWait, history.StatusCommitted)
	s.submitJobsToSecondHistory(larger[0], 1, 8, clientWait, history.StatusCommitted)
	cut := slices.Clone(s.linkFaults)
	snapshotDelay := &linkFault{receivers: allSlots, classes: classAll, isDelay: true, endTime: s.now + 8*phaseDuration}
	s.onSend = func(sent sentMessage) {
		notice, isNotice := sent.message.(*wire.HistoryNotice)
		snapshotDelay.senders = slotFilter{isInverted: isNotice && notice.Snapshot != nil}
	}
	meetStalledHistory := func(stalled []*device) {
		roundLoss := &linkFault{senders: s.selectDevices(stalled...), receivers: s.selectDevices(stalled...), classes: classRound}
		s.linkFaults = append(slices.Clone(cut), roundLoss)
		s.runFor(phaseDuration)
		s.linkFaults = []*linkFault{roundLoss, snapshotDelay}
		s.runFor(phaseDuration)
		s.linkFaults = slices.Clone(cut)
	}
	meetStalledHistory(smaller)
	for _, d := range smaller {
		s.restartDevice(d) // Their leader would otherwise fix a rank for a notice of that meeting.
	}
	for _, d := range larger[len(smaller)-1:] {
		s.callCore(d.process, func(done func()) { d.process.core.LeavePermanently(func(error) { done() }) })
		s.destroyDevice(d)
		s.runFor(phaseDuration / 3)
	}
	larger = larger[:len(smaller)-1]
	s.runFor(phaseDuration)
	meetStalledHistory(larger)
	s.linkFaults = nil
	s.dropMessages(allSlots, allSlots, classRound)
	s.runFor(snapshotDelay.endTime + phaseDuration - s.now)
	hasMoved := func(d *device) bool { return d.isDestroyed }
	if slices.ContainsFunc(smaller, hasMoved) && slices.ContainsFunc(larger, hasMoved) {
		s.fail("both-histories-yield", "devices of each history have moved to the other")
	}
	s.onSend, s.linkFaults = nil, nil
	s.requireMergedJobs()
}
