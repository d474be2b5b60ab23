package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestSpeedPenaltyFollowsTheRunTime(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1, Speed: model.ReferenceSpeed})
	job := &model.Job{}
	s.recordRunTime(job, time.Second)
	for speed, expected := range map[uint32]time.Duration{1000: 0, 500: 0, 250: time.Second, 10: 49 * time.Second} {
		if actual := s.workers.estimateSpeedPenalty(&model.Member{Speed: speed}, job).Round(time.Millisecond); actual != expected {
			t.Errorf("speed %d: penalty %v; expected %v", speed, actual, expected)
		}
	}
}

func TestInterpreterRunsAnUnknownProgramOnlyIfNoFastWorkerAccepts(t *testing.T) {
	for _, isAccepting := range []bool{true, false} {
		s, _ := makeScheduler(model.Member{Workers: 1, Speed: 10})
		for _, member := range s.env.View.Members[1:] {
			s.workers.recordLoad(member.Device, wire.Load{IsAccepting: isAccepting, WaitMillis: 4000}, 0)
		}
		if canRun := s.canRunJob(&model.Job{}, nil, 0); canRun == isAccepting {
			t.Errorf("canRunJob is %t while the busy fast workers have IsAccepting %t", canRun, isAccepting)
		}
	}
}

func TestShortJobsEarnSlowRunsAndALongOneEndsThem(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1, Speed: 10})
	commitJob := func(cpuMillis uint32) {
		s.workers.recordCommit(&model.Record{Outcome: &model.Outcome{Worker: s.env.View.Members[1].Device, CPUMillis: cpuMillis}})
	}
	for index := range creditPerRun {
		if s.canRunJob(&model.Job{}, nil, 0) {
			t.Fatalf("a run is allowed after %d short jobs; expected %d first", index, creditPerRun)
		}
		commitJob(1)
	}
	if !s.canRunJob(&model.Job{}, nil, 0) || s.canRunJob(&model.Job{}, nil, 1) {
		t.Errorf("%d short jobs do not allow exactly one run", creditPerRun)
	}
	commitJob(100)
	if s.canRunJob(&model.Job{}, nil, 0) {
		t.Error("a run is allowed after a job that would take 5 s on this device")
	}
}

// loadQueryCounter counts the LoadQuery messages that a scheduler sends.
type loadQueryCounter struct {
	*fakeDriver
	count int
}

func (c *loadQueryCounter) Send(_ *model.Peer, envelope wire.Envelope) {
	if _, isQuery := envelope.Message.(*wire.LoadQuery); isQuery {
		c.count++
	}
}

func TestWorkerThatSeemsTooBusyIsAskedAgain(t *testing.T) {
	for waitMillis, expectedCount := range map[uint32]int{1000: 0, 1_000_000: 1} {
		s, driver := makeScheduler(model.Member{})
		counter := &loadQueryCounter{fakeDriver: driver}
		s.env.Host = counter
		for _, member := range s.env.View.Members[1:] {
			s.workers.recordLoad(member.Device, wire.Load{IsAccepting: true, WaitMillis: waitMillis}, 0)
		}
		s.chooseWorker(&model.Job{}, nil, 0)
		s.chooseWorker(&model.Job{}, nil, 0)
		if counter.count != expectedCount {
			t.Errorf("all workers have reported a wait of %d ms: %d queries; expected %d", waitMillis, counter.count, expectedCount)
		}
	}
}

func TestSecondRunOfAFailedJobAvoidsAWeakWorker(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1, Speed: minFastSpeed})
	job := &model.Job{}
	if !s.canRunJob(job, nil, 0) {
		t.Fatal("a weak worker refuses a job that has not failed")
	}
	s.executor.failures.recordWitness(model.HashJobID(job.ID), &wire.Witness{Device: s.env.View.Members[1].Device})
	if s.canRunJob(job, nil, 0) {
		t.Error("a weak worker takes the second run, although faster ones could")
	}
	for _, member := range s.env.View.Members {
		member.Speed = minFastSpeed
	}
	if !s.canRunJob(job, nil, 0) {
		t.Error("a weak worker refuses the second run, although all are weak")
	}
}
