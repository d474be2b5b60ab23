package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The functions of this file are the steps that scripted scenarios and tests share.

// requestAnswer submits payload, or reads job if payload is nil, through p.
func (s *simulation) requestAnswer(p *process, job *trackedJob, payload *model.Job, wait time.Duration) (answer model.Answer) {
	isAnswered := false
	s.sendRequest(p, job, payload, wait, func(received model.Answer) { answer, isAnswered = received, true })
	if !s.runUntil(wait+history.CommitTimeout, func() bool { return isAnswered }) {
		s.fail("no-progress", "a request for %s has no answer", job.id)
	}
	return answer
}

func (s *simulation) commitNewJob(wait time.Duration) (*trackedJob, *model.Outcome) {
	job := s.createJob()
	answer := s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), wait)
	if answer.State != model.StateCommitted {
		s.fail("no-progress", "job %s has state %d and cause %d after %v", job.id, answer.State, answer.Cause, wait)
		return job, &model.Outcome{}
	}
	return job, answer.Outcome
}

// dropMessages drops the messages of classes from senders to receivers, until linkFaults is cleared.
func (s *simulation) dropMessages(senders, receivers slotFilter, classes messageClass) {
	s.addLinkFault(&linkFault{senders: senders, receivers: receivers, classes: classes, endTime: never})
}

func (s *simulation) crashDevices(devices []*device) {
	for _, d := range devices {
		s.crashDevice(d)
	}
}

func (s *simulation) startDevices(devices []*device) {
	for _, d := range devices {
		s.startDevice(d)
	}
}

// syncDisks makes the committed flags durable, so that no restarted device commits a job again.
func (s *simulation) syncDisks() {
	s.runFor(5 * time.Second)
	for _, p := range s.listReachableProcesses() {
		p.scheduleCallback(0, func() { p.Sync(func() {}) })
	}
	s.runFor(time.Second)
}
