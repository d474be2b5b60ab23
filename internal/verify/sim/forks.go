package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/verify/history"
)

// fork is a second history that a cut-off minority may start, because none of its devices can know better.
// All other checks follow the first history, and treat the devices of the second as unreachable, until followSecondHistory.
type fork struct {
	side       slotFilter
	cut        *partition
	viewHashes map[model.Digest]bool
	views      []*placement.View // in the order of their first installation
	// submissions holds the requests that the second history has received, and answers those that verifyMerge judges.
	submissions, answers []history.Operation
	// contestedIDs holds the job IDs that both histories have received, and rerunIDs those
	// for which isRerunRequired held both at healFork and when the first device moved.
	contestedIDs, rerunIDs map[string]bool
	// stoppedHolders holds, by job ID, the devices with a record at healFork, if none of them was running.
	stoppedHolders map[string][]*device

	superseded []*model.Record // the arguments of KeepSuperseded
	// supersededOutputs holds the blob outputs that were saved with those records.
	supersededOutputs []model.BlobRef
	statesAtHealing   map[bool]sideState    // by device.isForked
	blobsAtHealing    map[model.Digest]bool // those of which a record's holder had an intact copy
	movedDevices      []*device             // the arguments of leaveHistory
	winnerAnswers     []history.Operation   // the second history's answers, if that goes on
	// savedIn holds, by job ID, the view in which the second history has reported the job as saved or committed.
	savedIn         map[string]*placement.View
	hasWinner       bool
	isSideAMinority bool // the first history has kept a running majority, and must go on
}

// startFork cuts side off, and lets it start a second history.
func (s *simulation) startFork(side slotFilter) *fork {
	s.tracef("EPISODE forks %s", s.formatSlots(side))
	cut := s.startPartition(side, false, time.Hour)
	// A view whose votes have crossed the cut in time belongs to the first history.
	s.runFor(s.tuning.HeartbeatInterval)
	s.fork = &fork{side: side, cut: cut, viewHashes: map[model.Digest]bool{}, contestedIDs: map[string]bool{}, savedIn: map[string]*placement.View{}}
	return s.fork
}

// claimsView reports whether view, which p has installed, belongs to the second history, and if so marks the device of p.
func (f *fork) claimsView(p *process, view *placement.View) bool {
	s, d := p.simulation, p.device
	if f == nil {
		return false
	}
	if isOnSide := f.side.matches(d.slot) || d.isRevoked; !isOnSide || !d.isForked && !s.isCutOff(d.slot) && !f.viewHashes[view.Hash] {
		f.releaseView(s, view)
		return false
	}
	p.tracef("%s installs VIEW %d of the second history: %s", d.name, view.Epoch, s.formatValue(view.Members))
	if !f.viewHashes[view.Hash] {
		f.views = append(f.views, view)
	}
	f.viewHashes[view.Hash], d.isForked = true, true
	return true
}

// releaseView returns view to the first history, if the cut-off side has decided it with delayed votes.
func (f *fork) releaseView(s *simulation, view *placement.View) {
	delete(f.viewHashes, view.Hash)
	f.views = slices.DeleteFunc(f.views, func(claimed *placement.View) bool { return claimed.Hash == view.Hash })
	for _, d := range s.listDevices() {
		if d.isForked && d.process != nil && d.process.core.GetView().Hash == view.Hash {
			d.isForked = false
		}
	}
}

func (p *process) OnHistoryLost() { p.scheduleExit(p.simulation.restartDevice) }

func (*process) OnForkReported() {}

func (*process) OnForkResolved() {}

// leaveHistory replaces d, which is stopped, by a new device with its key and its converted disk, as the driver does.
func (s *simulation) leaveHistory(d *device, lost *model.LostFork) *device {
	s.checkYield(d, lost)
	if s.fork != nil {
		s.fork.movedDevices = append(s.fork.movedDevices, d)
	}
	content := d.image
	s.destroyDevice(d)
	renewed := s.createDeviceInstance(d.slot, content, d.key, s.random.Uint64())
	s.catalog.recordMove(d, renewed)
	renewed.isRevoked, renewed.diskCapacity = d.isRevoked, d.diskCapacity
	s.tracef("%s has lost a fork after epoch %d, and becomes %s", d.name, lost.SharedEpoch, renewed.name)
	_ = ledger.New(content.disk).LeaveHistory(lost, func() error { // Only this function could fail.
		content.disk.finishStep()
		content.disk.persistSteps(content.disk.countUnsyncedSteps())
		return nil
	})
	return renewed
}

// healFork ends the cut between the histories. The history checker sees each submission to the second as one that starts now and has no answer.
func (s *simulation) healFork() {
	f := s.fork
	f.statesAtHealing, f.blobsAtHealing = map[bool]sideState{false: s.inspectSide(false), true: s.inspectSide(true)}, map[model.Digest]bool{}
	f.rerunIDs, f.stoppedHolders = map[string]bool{}, map[string][]*device{}
	for _, job := range s.jobs {
		f.rerunIDs[job.id] = s.isRerunRequired(job, false)
		holders := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.readRecord(job.key) == nil })
		if !slices.ContainsFunc(holders, func(d *device) bool { return d.process != nil }) {
			f.stoppedHolders[job.id] = holders
		}
		for _, d := range s.listDevices() {
			if record := d.readRecord(job.key); record.HasBlobOutput() && !d.isRevoked && d.hasIntactBlob(record.Outcome.OutputRef) {
				f.blobsAtHealing[record.Outcome.OutputRef.Digest] = true
			}
		}
	}
	s.healPartition(f.cut)
	for _, submission := range f.submissions {
		submission.Start, submission.End = s.now, s.now
		s.history.Operations = append(s.history.Operations, submission)
	}
}

func (s *simulation) hasSecondHistory() bool {
	return slices.ContainsFunc(s.listDevices(), func(d *device) bool { return d.isForked && !d.isRevoked })
}

// verifyOneHistory demands, after healFork, that one history stops and that the other works and has the jobs of both.
func (s *simulation) verifyOneHistory() {
	s.scheduleRepeatedly(60, time.Second/2, s.probeMerge)
	if !s.runUntil(history.CommitTimeout, func() bool { return !s.hasSecondHistory() }) {
		s.fail("fork-survives", "a second history still runs %v after healing", history.CommitTimeout)
	}
	s.verifyMerge()
	s.verifyProgress()
}

// probeMerge requests a job of the second history through a device of the first whose view has recorded their fork. A read must
// not give "not found". A submission has another input, so findMergeFault reports it if it commits.
func (s *simulation) probeMerge() {
	f, p := s.fork, s.drawProcess(func(p *process) bool { return isReachable(p) && p.isMember() })
	if len(f.answers) == 0 || p == nil {
		return
	}
	id, view := drawChoice(s.random, f.answers...).JobID, p.core.GetView()
	if f.savedIn[id] == nil || len(f.stoppedHolders[id]) > 0 {
		return
	}
	own, other := view.GetHistory(), f.savedIn[id].GetHistory()
	if sharedEpoch, isForked := own.FindFork(other); !isForked || view.Policy.FindFork(own.ComputeForkID(other, sharedEpoch)) < 0 {
		return
	}
	job := s.jobsByKey[model.HashJobID(id)]
	s.sendRequest(p, job, drawChoice(s.random, nil, s.createPayload(job, sharedProgram, 8)), 0, func(answer model.Answer) {
		if answer.State == model.StateNotFound {
			s.fail("fork-lost-job", "%s reads job %s as not found after the histories have met", p.device.name, id)
		}
	})
}

// forkOldImages restores the first images of the oldest devices out of range. The founder's has a one-member view.
func (w *swarm) forkOldImages() {
	w.verifyFork(func(devices []*device) {
		slices.SortFunc(devices, func(a, b *device) int { return a.slot.index - b.slot.index })
	}, func(side []*device) {
		// Nothing can detect that a whole group is old, so the larger side must first have restored every shard.
		if !w.verifyMesh() {
			return
		}
		for _, d := range side {
			if d.firstImage != nil {
				w.restoreImage(d, d.firstImage, false)
			}
		}
	})
}

// forkByRecovery runs the severe recovery step on a cut-off minority.
func (w *swarm) forkByRecovery() {
	w.verifyFork(func(devices []*device) { shuffleSlice(w.random, devices) }, func(side []*device) {
		w.runFor(w.random.drawDuration(0, 10*w.tick))
		var amendment membership.Amendment
		for _, member := range side[0].process.core.GetView().Members {
			if !slices.ContainsFunc(side, func(d *device) bool { return d.id == member.Device }) {
				amendment.Abandoned = append(amendment.Abandoned, member.Device)
			}
		}
		side[0].process.amend(amendment)
	})
}

// verifyFork cuts off the first devices in the given order, lets start begin a second history there, and has both
// sides commit the same IDs. After healing, one history must go on, report the fork and have the jobs of both.
func (w *swarm) verifyFork(order, start func([]*device)) {
	if !w.restoreMesh() {
		return
	}
	// A revoked device is in neither history, and could join the second from outside its side.
	devices := slices.DeleteFunc(w.listReachableDevices(), func(d *device) bool { return d.isRevoked })
	for _, d := range removeDevices(w.listDevices(), devices...) {
		w.crashDevice(d)
	}
	maxCount := len(devices) - getClearMajoritySize(w.latestView.GetBarrierCount())
	if maxCount < 1 {
		return
	}
	order(devices)
	count := 1 + w.random.IntN(maxCount)
	side, others := devices[:count], devices[count:]
	w.startFork(w.selectDevices(side...)).isSideAMinority = true
	start(side)
	// Restarts on either side put it many views, and so a snapshot, ahead of the other.
	restarted := drawChoice(w.random, nil, side[1:], others[:1])
	for range drawChoice(w.random, 4, 4, 20) {
		w.runFor(5 * w.tick)
		w.submitToBothHistories(drawChoice(w.random, side...), drawChoice(w.random, others...))
		if len(restarted) > 0 {
			w.restartDevice(drawChoice(w.random, restarted...))
		}
	}
	w.runFor(10 * w.tick)
	hasForked := w.hasSecondHistory()
	w.healFork()
	w.verifyOneHistory()
	if hasForked && !slices.ContainsFunc(devices, func(d *device) bool { return d.process != nil && d.process.core.GetStatus().HasFork }) {
		w.fail("fork-unreported", "no device of the history that goes on reports the fork")
	}
}

func (s *simulation) isForkReported() bool {
	return slices.ContainsFunc(s.listReachableProcesses(), func(p *process) bool { return p.core.GetStatus().HasFork })
}

// submitToSecondHistory submits payload through p, which the history checker does not see.
func (s *simulation) submitToSecondHistory(p *process, payload *model.Job, wait time.Duration) {
	f := s.fork
	operation := history.Operation{
		JobID: payload.ID, Kind: history.KindSubmit, Node: p.device.slot.index, Spec: fingerprintSpec(payload.Spec), ExpectedResult: s.fingerprintExpectedResult(payload.Spec),
	}
	f.submissions = append(f.submissions, operation)
	p.scheduleCallback(0, func() {
		for _, ref := range payload.ListBlobs() {
			p.storeBlob(ref)
		}
		p.core.Submit(payload, wait, func(answer model.Answer) {
			p.tracef("%s answers %s in the second history: %s", p.device.name, payload.ID, s.formatValue(answer))
			operation.Status, operation.ReportedSpec = convertStatus(answer), fingerprintSpec(answer.Spec)
			if answer.Outcome != nil {
				operation.Outcome = fingerprintOutcome(answer.Outcome)
			}
			f.answers = append(f.answers, operation)
			if answer.State >= model.StateSaved && f.savedIn != nil {
				f.savedIn[payload.ID] = p.core.GetView()
			}
		})
	})
}

// submitToBothHistories sends a new ID to forked, and usually to other too.
func (w *swarm) submitToBothHistories(forked, other *device) {
	job := w.createJob()
	if forked.process != nil && forked.isForked {
		w.submitToSecondHistory(forked.process, w.createPayload(job, sharedProgram, 8), 4*w.tick)
	}
	if other.process != nil && w.random.drawChance(0.7) {
		w.fork.contestedIDs[job.id] = forked.isForked
		w.sendRequest(other.process, job, w.createPayload(job, sharedProgram, 8), 20*w.tick, func(model.Answer) {})
	}
}
