package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// TestUnequalWorkersKeepThePromises judges P4, P5 and each outcome in runs without faults.
func TestUnequalWorkersKeepThePromises(t *testing.T) {
	t.Parallel()
	mostlySlow := []uint32{model.ReferenceSpeed, speedInterpreter, speedInterpreter, speedInterpreter, speedInterpreter}
	failingKinds := []jobKind{kindTrap, kindMemoryLimit, kindEndlessLoop, kindEndlessRecursion, kindDeepRecursion}
	for name, test := range map[string]struct {
		executor executorProfile
		jobRate  float64
	}{
		"long jobs":           {executorProfile{speeds: mostlySlow, minRunTime: 300 * time.Millisecond, maxRunTime: time.Second}, 10},
		"failing jobs":        {executorProfile{speeds: mostlySlow, kinds: failingKinds, maxRunTime: time.Millisecond}, 5},
		"rare endless loops":  {executorProfile{speeds: mostlySlow, kinds: append(make([]jobKind, 63), kindEndlessLoop), maxRunTime: time.Millisecond}, 50},
		"rare deep recursion": {executorProfile{speeds: mostlySlow, kinds: append(make([]jobKind, 7), kindDeepRecursion), maxRunTime: time.Millisecond}, 50},
		"small cores":         {executorProfile{speeds: []uint32{speedSmallCore, speedSmallCore, model.ReferenceSpeed}, kinds: failingKinds, minRunTime: 4 * time.Second, maxRunTime: 5 * time.Second}, 4},
		"weak cores":          {executorProfile{speeds: []uint32{speedWeakCore, speedWeakCore, model.ReferenceSpeed}, kinds: failingKinds, minRunTime: 4 * time.Second, maxRunTime: 5 * time.Second}, 4},
		"only weak cores":     {executorProfile{speeds: []uint32{speedWeakCore}, kinds: failingKinds, maxRunTime: 5 * time.Second}, 1},
		"only interpreters":   {executorProfile{speeds: []uint32{speedInterpreter}, minRunTime: 10 * time.Millisecond, maxRunTime: 2 * time.Second}, 0.5},
	} {
		scenario := &Scenario{JobRate: test.jobRate, run: func(s *simulation) {
			s.tuning.ShardCount, s.executor, s.history.HasFaults = 16, test.executor, false
			s.executor.workerCount = 2
			s.formMesh(10)
			s.startLoad(s.getHeadlineLoad(), 30*time.Second)
			s.runFor(3 * time.Minute)
			for _, job := range s.jobs { // The checker counts only the jobs that a client has seen.
				s.sendRequest(s.drawProcess(isJoined), job, nil, 0, func(model.Answer) {})
				s.runFor(time.Millisecond)
			}
			s.runFor(clientWait)
			isCommitted := func(job *trackedJob) bool {
				return slices.ContainsFunc(job.writes, func(w write) bool { return w.isDone && w.isConfirmed })
			}
			commitCount := len(slices.DeleteFunc(slices.Clone(s.jobs), func(job *trackedJob) bool { return !isCommitted(job) }))
			if commitCount == 0 || float64(s.history.ExecutionCount) > 1.05*float64(commitCount) {
				s.fail("too-many-executions", "%d executions for %d committed jobs", s.history.ExecutionCount, commitCount)
			}
			t.Logf("%s: %d of %d jobs committed in %d executions", name, commitCount, len(s.jobs), s.history.ExecutionCount)
		}}
		for seed := range uint64(3) {
			if failure := scenario.simulate(Options{Seed: seed}).Failure; failure != nil {
				t.Errorf("%s, seed %d: %v", name, seed, failure)
			}
		}
	}
}

// Most holders have no worker, so they dispatch the job and stop waiting for it.
func TestTakeoverKeepsTheWitnessOfACrash(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.executor = executorProfile{
			workerCount: 2, speeds: []uint32{model.ReferenceSpeed, 0, 0}, kinds: []jobKind{kindRuntimeCrash},
			minRunTime: 2 * time.Second, maxRunTime: 2500 * time.Millisecond,
		}
		s.formMesh(30)
		job, submitter := s.createJob(), s.slots[0].device
		s.requestAnswer(submitter.process, job, s.createPayload(job, sharedProgram, 8), 0)
		s.crashDevice(submitter)
		s.verifyProgress()
	})
}
