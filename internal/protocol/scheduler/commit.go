package scheduler

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Step 10: the outcome is written, and its commit ends the task and answers the clients.

func (t *task) resumeCommit() {
	if t.phase == phaseProposing && t.outcome != nil && !t.commitOutcome() {
		t.outcome = nil
		t.findSlot(false)
	}
}

// commitOutcome writes Done, once the output has its turn on the uplink. It reports
// false if the outcome is for another spec than the job's.
func (t *task) commitOutcome() bool {
	if t.lacksVerification() {
		t.startVerification()
		return true
	}
	isOriginal := t.outcomeSpec == t.job.Spec && t.role != roleTakeover
	if isOriginal && !t.outcome.OutputRef.IsInline() && t.scheduler.getUploadSize(t.job) == 0 {
		t.save() // With the input on the group, a lost output can be recomputed.
	}
	if !t.acquireOutputUpload() {
		return true
	}
	return t.proposal.Commit(t.outcomeSpec, *t.outcome, t.isOutcomeStored)
}

// acquireOutputUpload reports whether the output may leave this device now. Otherwise the commit resumes once it may.
func (t *task) acquireOutputUpload() bool {
	if t.outcomeSpec != t.job.Spec || t.isOutcomeStored {
		return true
	}
	s, size, priority := t.scheduler, t.outcome.OutputRef.Size, priorityUnsavedOutput
	if t.mayBeSaved() {
		priority = prioritySavedOutput
	}
	if !t.inputUpload.isActive {
		t.inputUpload.release()
	}
	if !s.uploads.isLarge(size) {
		return s.smallUploads.acquire(&t.outputUpload, s.smallUploads.computeSentSize(size), priority, t.resumeCommit)
	}
	if !s.uploads.acquire(&t.outputUpload, size, priority, t.resumeCommit) {
		return false
	}
	s.uploads.trackOutput(t.key)
	return true
}

// OnCommitted ends the job's task and answers its clients.
func (s *Scheduler) OnCommitted(key model.JobKey, record *model.Record, source *model.Peer) {
	delete(s.executor.failures.jobs, key)
	var phases *model.PhaseTimes
	isNewCommit := false
	if t := s.tasks[key]; t != nil {
		isNewCommit = t.outcome != nil || t.saving.isConfirmed || t.phase == phaseDispatched && record.Origin == t.job.Origin && record.Outcome.Worker == t.remote.worker.Device
		t.sampleCommittedRun(record)
		phases = s.recordTiming(t)
		s.workers.recordCommit(record)
		for _, dispatcher := range t.dispatchers {
			// A loss would cost dispatchPollInterval.
			if s.env.ClaimRedundancy(1) {
				s.env.SendRedundantly(dispatcher.peer, &wire.Committed{Record: record})
			} else {
				s.env.Send(dispatcher.peer, &wire.Committed{Record: record})
			}
		}
		t.outputUpload.finish()
		t.end()
	}
	if waiters := s.waiters[key]; waiters != nil {
		answer := s.makeCommittedAnswer(key, record, source)
		answer.Phases = phases
		for _, c := range waiters.clients {
			c.precedesCommit = isNewCommit
		}
		waiters.answerAll(answer)
	}
}

func (s *Scheduler) makeCommittedAnswer(key model.JobKey, record *model.Record, source *model.Peer) model.Answer {
	answer := model.Answer{State: model.StateCommitted, Spec: record.Spec, Origin: record.Origin, Outcome: record.Outcome}
	if !record.Outcome.OutputRef.IsInline() {
		answer.Holders, answer.Shard = s.register.ListSources(key, source), key.GetShard()
	}
	return answer
}
