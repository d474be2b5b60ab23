package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// Two holders need each other's promise. Their Prepares take longer than the
// stagger between them, and their clock rates cancel the stagger of each retry.
func TestCollidingTakeoversSeparate(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		members := s.formMeshWithBlobOutputs()
		job, worker := s.createJob(), s.drawProcess(func(p *process) bool { return !slices.Contains(members, p.device) })
		if answer := s.requestAnswer(worker, job, s.createPayload(job, sharedProgram, 8), 0); answer.State != model.StateSaved {
			s.fail("no-progress", "job %s has state %d; expected saved", job.id, answer.State)
		}
		s.runFor(200 * time.Millisecond)
		s.crashDevice(worker.device)
		s.dropMessages(s.selectDevices(members[2]), allSlots, classPrepare|classPromise)
		for rank, d := range members[:2] {
			p := d.process
			p.clockStart, p.clockOffset, p.clockRate = s.now, p.Now(), nominalClockRate+int64(rank)*nominalClockRate/30
		}
		s.onSend = func(sent sentMessage) {
			if sent.class == classPrepare {
				s.addLinkFault(&linkFault{senders: s.selectDevices(sent.sender), receivers: allSlots, classes: classPrepare, isDelay: true, endTime: s.now + 200*time.Millisecond})
			}
		}
		if !s.runUntil(history.CommitTimeout/2, func() bool { return s.hasCommittedCopy(job) }) {
			s.fail("no-progress", "job %s has not committed in %v", job.id, history.CommitTimeout/2)
		}
		s.stopFaults()
		s.verifyProgress()
	})
}
