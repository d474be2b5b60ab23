package scheduler

import (
	"strconv"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// dispatchCounter sums the inline inputs of the Dispatch messages that a script's scheduler sends.
type dispatchCounter struct {
	*script
	sentSize int
}

func (c *dispatchCounter) Send(to *model.Peer, envelope wire.Envelope) {
	if message, isDispatch := envelope.Message.(*wire.Dispatch); isDispatch {
		c.sentSize += len(message.Job.Input)
	}
	c.script.Send(to, envelope)
}

func TestWastedDispatchesUseAFractionOfASaturatedUplink(t *testing.T) {
	const duration, inputSize, jobCount = 8 * time.Second, 20_000, 10
	for name, isDeclined := range map[string]bool{"declined": true, "unanswered": false} {
		t.Run(name, func(t *testing.T) {
			s := makeScript(t, 0)
			if isDeclined { // Declines count only on a device with a worker. This one is in a long run.
				s = makeScript(t, 1)
				s.submitJob("first", time.Minute)
				s.grantLease("first")
				s.advanceTime(maxBusyTime)
			}
			counter := &dispatchCounter{script: s}
			s.scheduler.env.Host, s.scheduler.smallUploads.saturatedUntil = counter, s.now+duration
			input := make([]byte, inputSize)
			for index := range jobCount {
				s.scheduler.Submit(&model.Job{ID: strconv.Itoa(index), Spec: model.Spec{Input: model.MakeBlobRef(input)}, Input: input}, time.Minute, func(model.Answer) {})
			}
			for end := s.now + duration; s.now < end; s.advanceTime(50 * time.Millisecond) {
				for index := range jobCount {
					if task := s.getTask(strconv.Itoa(index)); isDeclined && task != nil && task.remote != nil {
						s.answerDispatch(strconv.Itoa(index), wire.DispatchDeclined)
					}
				}
			}
			maxSize := jobCount*inputSize + int(duration/maxByteTime)/4
			if counter.sentSize > maxSize {
				t.Errorf("the dispatches carried %d bytes; expected at most %d", counter.sentSize, maxSize)
			}
		})
	}
}

func TestDeclinesDoNotHoldJobsOnADeviceThatCannotRunThem(t *testing.T) {
	const jobCount = 50
	for name, disableWorker := range map[string]func(*Scheduler){
		"no worker": func(s *Scheduler) { s.env.Self.Workers = 0 },
		"paused":    func(s *Scheduler) { s.SetAcceptingJobs(false) },
		"slow":      func(s *Scheduler) { s.env.Self.Speed = 10 },
	} {
		t.Run(name, func(t *testing.T) {
			s := makeScript(t, 1)
			disableWorker(s.scheduler)
			input := make([]byte, 30_000)
			for index := range jobCount {
				id := strconv.Itoa(index)
				s.scheduler.Submit(&model.Job{ID: id, Spec: model.Spec{Input: model.MakeBlobRef(input)}, Input: input}, time.Minute, func(model.Answer) {})
				for _, state := range []wire.DispatchState{wire.DispatchDeclined, wire.DispatchRunning} {
					if task := s.getTask(id); task == nil || task.remote == nil {
						t.Fatalf("job %s is not dispatched; expected a dispatch to another worker", id)
					}
					s.answerDispatch(id, state)
				}
			}
		})
	}
}

func TestDispatchesResumeSoonAfterABurstOfDeclines(t *testing.T) {
	s := makeScript(t, 0)
	job := &model.Job{Input: make([]byte, model.MaxInlineSize)}
	for range 1000 {
		s.scheduler.recordWastedDispatch(job)
	}
	if delay := s.scheduler.getDispatchDelay(job); delay == 0 || delay > maxDispatchDelay {
		t.Errorf("getDispatchDelay() = %v; expected above 0 and at most %v", delay, maxDispatchDelay)
	}
}

func TestDispatchTimeoutFollowsTheMeasuredUplink(t *testing.T) {
	const inputSize, jobCount = 30_000, 4
	for byteTime, expectsRepetition := range map[time.Duration]bool{4 * time.Microsecond: false, 100 * time.Nanosecond: true} {
		s := makeScript(t, 0)
		counter := &dispatchCounter{script: s}
		s.scheduler.env.Host = counter
		s.scheduler.env.RoundTrip.AddSample(50 * time.Millisecond)
		input := make([]byte, inputSize)
		submitJob := func(id string) {
			s.scheduler.Submit(&model.Job{ID: id, Spec: model.Spec{Input: model.MakeBlobRef(input)}, Input: input}, time.Minute, func(model.Answer) {})
		}
		submitJob("first")
		s.advanceTime(50*time.Millisecond + inputSize*byteTime)
		s.answerDispatch("first", wire.DispatchRunning)
		for index := range jobCount {
			submitJob(strconv.Itoa(index))
		}
		s.advanceTime(400 * time.Millisecond)
		if isRepeated := counter.sentSize > (1+jobCount)*inputSize; isRepeated != expectsRepetition {
			t.Errorf("at %v per byte, isRepeated is %t; expected %t", byteTime, isRepeated, expectsRepetition)
		}
	}
}
