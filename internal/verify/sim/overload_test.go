package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestStormLeavesTheCapacityToTimelyJobsOfAllDevices(t *testing.T) {
	for name, test := range map[string]struct {
		configure func(*simulation)
		capacity  float64
	}{
		"runs of 3.1 s on shared cores": {(*simulation).shareCores, 7.7},
		"runs of 3.7 s on shared cores": {(*simulation).shareCores, 6.5},
		"runs of 6 s on shared cores":   {(*simulation).shareCores, 4},
		"unequal workers, 0.3 s":        {(*simulation).setUnequalWorkers, 45},
		"unequal workers, 0.6 s":        {(*simulation).setUnequalWorkers, 24},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var storm stormResult
			scenario := &Scenario{run: func(s *simulation) {
				s.tuning.ShardCount = 16
				test.configure(s)
				s.scheduleRepeatedly(1, 3*s.options.Duration, s.checkAccounting)
				storm = s.runStorm()
			}}
			// Each device needs about 25 outcomes for its share to be more than chance.
			duration := max(30*time.Second, time.Duration(900/test.capacity)*time.Second)
			result := scenario.simulate(Options{Seed: 1, DeviceCount: 24, JobRate: test.capacity, Duration: duration})
			if result.Failure != nil {
				t.Fatal(result.Failure)
			}
			if storm.goodput < 0.9 || storm.minDeviceShare < 0.5 || result.HealthyEvictionCount > 0 {
				t.Errorf("goodput is %.2f, minDeviceShare %.2f, and %d healthy devices were evicted; expected at least 0.9, at least 0.5, and 0",
					storm.goodput, storm.minDeviceShare, result.HealthyEvictionCount)
			}
			before, after := slices.Sorted(slices.Values(storm.before.latencies)), slices.Sorted(slices.Values(storm.after.latencies))
			if getQuantile(after, 0.9) > 2*getQuantile(before, 0.9) || slices.Contains(after, never) {
				t.Errorf("latency after the storm: %s; before it: %s", formatPercentiles(after), formatPercentiles(before))
			}
		})
	}
}

// A container sees the run queue of its whole host.
func TestThreadsOnOtherCoresPauseNoWorker(t *testing.T) {
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.options.JobRate = 4, 30
		s.shareCores()
		s.executor.sharedCores.foreignThreadCount = 1000
		s.formMesh(3)
		for index := range 20 {
			job := s.createJob()
			answer := s.requestAnswer(s.slots[0].device.process, job, s.createPayload(job, sharedProgram, 8), stormJobTimeout)
			if answer.State != model.StateCommitted {
				s.fail("no-progress", "job %d got %+v; expected an outcome", index, answer)
			}
		}
	})
}

// formMeshWithBusyWorker forms a mesh whose only worker, in slot 0, has just started a run of 1.5 s. It returns the executions by job ID.
func (s *simulation) formMeshWithBusyWorker() (executionCounts map[string]int) {
	s.tuning.ShardCount, s.link.lossProbability = 4, 0
	s.executor = executorProfile{workerCount: 1, minRunTime: 1500 * time.Millisecond, maxRunTime: 1500 * time.Millisecond, speeds: []uint32{model.ReferenceSpeed, 0, 0}}
	s.formMesh(3)
	executionCounts = map[string]int{}
	s.onExecution = func(_ *process, job *model.Job) { executionCounts[job.ID]++ }
	worker := s.slots[0].device.process
	for _, wait := range []time.Duration{time.Minute, 0} { // The first job shows the run time.
		job := s.createJob()
		s.requestAnswer(worker, job, s.createPayload(job, sharedProgram, 8), wait)
	}
	return executionCounts
}

func TestQueuedJobRunsOnlyIfItIsAwaitedOrSaved(t *testing.T) {
	for name, test := range map[string]struct {
		wait            time.Duration
		hasSecondClient bool
		expectedCount   int
	}{
		"the client disconnects":         {time.Minute, false, 0},
		"a second client still waits":    {time.Minute, true, 1},
		"the client has been told saved": {0, false, 1},
	} {
		for submitterIndex := range 2 {
			runOnSeedCount(t, 3, func(s *simulation) {
				executionCounts := s.formMeshWithBusyWorker()
				submitter, job := s.slots[submitterIndex].device.process, s.createJob()
				payload := s.createPayload(job, sharedProgram, 8)
				disconnect := s.sendRequest(submitter, job, payload, test.wait, func(model.Answer) {})
				if test.hasSecondClient {
					s.sendRequest(submitter, job, payload, test.wait, func(model.Answer) {})
				}
				s.runFor(600 * time.Millisecond)
				disconnect()
				s.runFor(20 * time.Second)
				s.checkAccounting()
				if count := executionCounts[job.id]; count != test.expectedCount || s.hasCommittedCopy(job) != (count > 0) {
					t.Errorf("%s at device %d: %d executions, committed: %t; expected %d", name, submitterIndex, count, s.hasCommittedCopy(job), test.expectedCount)
				}
				if answer := s.requestAnswer(s.slots[2].device.process, job, payload, 3*time.Second); answer.State != model.StateCommitted {
					t.Errorf("%s at device %d: the resubmission got %+v; expected an outcome", name, submitterIndex, answer)
				}
				s.verifyProgress()
			})
		}
	}
}

func TestWaitIsNoDeadlineWithoutOverload(t *testing.T) {
	for submitterIndex := range 2 {
		runOnSeedCount(t, 3, func(s *simulation) {
			const wait = 2 * time.Second // enough for the run, but not for the queue too
			s.formMeshWithBusyWorker()
			job, startTime := s.createJob(), s.now
			answer := s.requestAnswer(s.slots[submitterIndex].device.process, job, s.createPayload(job, sharedProgram, 8), wait)
			if elapsed := s.now - startTime; answer.State != model.StateSaved || elapsed > wait+500*time.Millisecond {
				t.Errorf("device %d answered %+v after %v; expected a receipt after %v", submitterIndex, answer, elapsed, wait)
			}
			s.verifyProgress()
		})
	}
}

// Up to Tuning.MaxFlatViewSize, which is 16, every device runs its own barrier rounds.
func TestSlowProcessorServesItsOwnClients(t *testing.T) {
	for _, deviceCount := range []int{8, 12, 16, 20} {
		t.Run(fmt.Sprint(deviceCount, " devices"), func(t *testing.T) {
			runSeedSubtests(t, func(t *testing.T, seed uint64) {
				var minDeviceShare float64
				scenario := &Scenario{run: func(s *simulation) {
					s.tuning.ShardCount = 64
					minDeviceShare = s.saturateProcessors()
				}}
				result := scenario.simulate(Options{Seed: seed, DeviceCount: deviceCount, JobRate: 1000, Duration: 12 * time.Second})
				if result.Failure != nil || minDeviceShare < 0.5 || result.HealthyEvictionCount > 0 {
					t.Errorf("failure %v, minDeviceShare %.2f, %d healthy devices evicted; expected none, at least 0.5, and 0", result.Failure, minDeviceShare, result.HealthyEvictionCount)
				}
			})
		})
	}
}
