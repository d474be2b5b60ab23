package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The functions of this file destroy all copies of a committed output, and check that a resubmission restores it (O7).

// committedOutput is the blob output of a committed job, with the submission that computes it.
type committedOutput struct {
	job     *trackedJob
	payload *model.Job
	ref     model.BlobRef
}

// recordCommittedOutput remembers a blob output that the submitter of payload has been told of.
func (s *simulation) recordCommittedOutput(job *trackedJob, payload *model.Job, answer *model.Answer) {
	const maxCommittedOutputs = 256
	if payload != nil && payload.Spec == answer.Spec && !answer.Outcome.OutputRef.IsInline() && len(s.committedOutputs) < maxCommittedOutputs {
		s.committedOutputs = append(s.committedOutputs, committedOutput{job, payload, answer.Outcome.OutputRef})
	}
}

// loseOutput corrupts every copy of output.
func (s *simulation) loseOutput(output committedOutput) {
	for _, d := range s.listDevices() {
		if d.hasBlob(output.ref) {
			s.damageBlob(d, output.ref.Digest, corruptFile)
		}
	}
	s.lostOutputs = append(s.lostOutputs, output)
}

func (w *swarm) loseRandomOutput() {
	if len(w.committedOutputs) > 0 {
		w.loseOutput(drawChoice(w.random, w.committedOutputs...))
	}
}

// countOutputHolders returns the reachable members of the job's group that have the output intact.
func (s *simulation) countOutputHolders(output committedOutput) (count int) {
	for _, d := range s.listReachableMembers(output.job) {
		if d.holdsOutput(output.job, output.ref) {
			count++
		}
	}
	return count
}

// verifyRecomputation resubmits the jobs of the lost outputs in a working mesh, and demands that their groups then have the outputs.
func (s *simulation) verifyRecomputation() {
	if len(s.lostOutputs) == 0 || s.fork != nil || s.statistics.IsMajorityLost || s.findRecoverableExemption() != "" {
		return
	}
	outputs := slices.DeleteFunc(s.lostOutputs, func(output committedOutput) bool {
		return output.job.isGivenUp || s.applyExemption(exemptionIrreproducible, !s.canReproduce(output.ref))
	})
	s.tracef("RESUBMITTING the jobs of %d lost outputs", len(outputs))
	endTime := s.now + history.CommitTimeout
	for _, output := range outputs {
		s.resubmitUntilCommitted(output, endTime)
	}
	isMissing := func(output committedOutput) bool { return s.countOutputHolders(output) == 0 }
	if !s.runUntil(history.CommitTimeout, func() bool { return !slices.ContainsFunc(outputs, isMissing) }) {
		output := outputs[slices.IndexFunc(outputs, isMissing)]
		s.fail("no-progress", "no member has the output of %s, %v after its resubmission", output.job.id, history.CommitTimeout)
	}
}

func (s *simulation) resubmitUntilCommitted(output committedOutput, endTime time.Duration) {
	p := s.drawProcess(func(p *process) bool { return isReachable(p) && p.isMember() })
	if p == nil || s.now >= endTime {
		return
	}
	s.sendRequest(p, output.job, output.payload, verificationWait, func(answer model.Answer) {
		if answer.State != model.StateCommitted {
			s.schedule(verificationWait/2, func() { s.resubmitUntilCommitted(output, endTime) })
		}
	})
}
