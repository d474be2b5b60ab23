package scheduler

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A mesh of interpreters has no fast worker that could take the job instead.
func TestFailedSelfCheckNeedsNoFastWorker(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1, Speed: 10})
	failures, job := &s.executor.failures, &model.Job{ID: "a"}
	key := model.HashJobID(job.ID)
	failure := &machine.UnconfirmedFailureError{Outcome: &model.Outcome{ExitCode: model.ExitCodeSelfCheck}, NeedsWitness: true}
	if failures.classifyFailure(key, job.Spec, failure) != nil || failures.needsFastWorker(job) {
		t.Fatal("the first failed self-check is an outcome, or excludes slow workers")
	}
	failures.recordWitness(key, &wire.Witness{Device: model.DeviceID{1}, ExitCode: model.ExitCodeSelfCheck})
	if failures.classifyFailure(key, job.Spec, failure) == nil {
		t.Error("a self-check that has failed on two devices is no outcome")
	}
}

func TestUnconfirmedFailureIsKeptOnlyIfItIsTheJobs(t *testing.T) {
	other := model.DeviceID{1}
	for name, test := range map[string]struct {
		speed                uint32
		needsWitness, isKept bool
		witness              *wire.Witness
	}{
		"stack overflow in compiled code":     {model.ReferenceSpeed, false, true, nil},
		"stack overflow in the interpreter":   {10, false, false, nil},
		"first crash":                         {model.ReferenceSpeed, true, false, nil},
		"crash on a second device":            {model.ReferenceSpeed, true, true, &wire.Witness{Device: other, ExitCode: model.ExitCodeTrap}},
		"second crash on one device":          {model.ReferenceSpeed, true, false, &wire.Witness{ExitCode: model.ExitCodeTrap}},
		"crash after another kind of failure": {model.ReferenceSpeed, true, false, &wire.Witness{Device: other, Limit: model.LimitMemory}},
		"crash after one of another spec":     {model.ReferenceSpeed, true, false, &wire.Witness{Device: other, ExitCode: model.ExitCodeTrap, Spec: model.Spec{Input: model.BlobRef{Size: 1}}}},
		"crash after one in the interpreter":  {model.ReferenceSpeed, true, false, &wire.Witness{Device: other, ExitCode: model.ExitCodeTrap, IsSlow: true}},
		"crash in a second interpreter":       {10, true, false, &wire.Witness{Device: other, ExitCode: model.ExitCodeTrap, IsSlow: true}},
	} {
		s, _ := makeScheduler(model.Member{Workers: 1, Speed: test.speed})
		finished := s.addTask(model.JobKey{}, &model.Job{}, roleSubmitter)
		s.executor.failures.setFailure(finished.key, jobFailure{witness: test.witness})
		finished.finishRun(model.Spec{}, nil, &machine.UnconfirmedFailureError{Outcome: &model.Outcome{ExitCode: model.ExitCodeTrap}, NeedsWitness: test.needsWitness})
		if isKept := finished.outcome != nil; isKept != test.isKept {
			t.Errorf("%s: isKept is %t; expected %t", name, isKept, test.isKept)
		}
	}
}

func failJob(s *Scheduler, job *model.Job) {
	failed := s.addTask(model.HashJobID(job.ID), job, roleSubmitter)
	failed.finishRun(job.Spec, nil, errors.New("executor exited"))
	failed.end()
}

func TestJobThatKillsExecutorsBacksOffAlone(t *testing.T) {
	s, driver := makeScheduler(model.Member{Workers: 1, Speed: model.ReferenceSpeed})
	job, runCount := &model.Job{ID: "failing"}, 0
	for ; driver.now < time.Minute; driver.now += 10 * time.Millisecond {
		if s.canRunJob(job, nil, 0) {
			runCount++
			failJob(s, job)
		}
		if !s.canRunJob(&model.Job{ID: "other"}, nil, 0) {
			t.Fatalf("another job is refused after %d failures of one job", runCount)
		}
	}
	if runCount != 9 {
		t.Errorf("runCount is %d in a minute; expected 9", runCount)
	}
}

func TestDeviceThatFailsEveryJobStopsAccepting(t *testing.T) {
	s, driver := makeScheduler(model.Member{Workers: 1, Speed: model.ReferenceSpeed})
	runCount := 0
	for ; driver.now < time.Minute; driver.now += 10 * time.Millisecond {
		if s.executor.getLoad().IsAccepting {
			runCount++
			failJob(s, &model.Job{ID: driver.now.String()})
		}
	}
	if runCount != 14 {
		t.Errorf("runCount is %d in a minute; expected 14", runCount)
	}
	s.addTask(model.JobKey{}, &model.Job{}, roleSubmitter).finishRun(model.Spec{}, &model.Outcome{}, nil)
	if !s.executor.getLoad().IsAccepting {
		t.Error("the device takes no jobs after a run with an outcome")
	}
}

func TestSlowWorkersFailureDoesNotReplaceAWitness(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1, Speed: model.ReferenceSpeed})
	job, failures := &model.Job{}, &s.executor.failures
	key := model.HashJobID(job.ID)
	failures.recordWitness(key, &wire.Witness{Device: model.DeviceID{1}})
	failures.recordWitness(key, &wire.Witness{Device: model.DeviceID{2}, IsSlow: true})
	if !failures.needsFastWorker(job) {
		t.Error("the job may still go to a slow worker")
	}
	if failures.classifyFailure(key, job.Spec, &machine.UnconfirmedFailureError{Outcome: &model.Outcome{}, NeedsWitness: true}) == nil {
		t.Error("the crash on a second fast worker is not an outcome")
	}
}
