package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// formMeshWithOutsider forms a mesh with one shard and runs of 2 s, and returns its group and a device outside it.
func (s *simulation) formMeshWithOutsider(deviceCount int, outputSize uint32) (group []*device, outsider *device) {
	s.tuning.ShardCount = 1
	s.executor = executorProfile{workerCount: 1, minRunTime: 2 * time.Second, maxRunTime: 2 * time.Second, blobSize: outputSize}
	if outputSize > 0 {
		s.executor.blobOutputThreshold = 255
	}
	s.formMesh(deviceCount)
	group = s.listGroupDevices(s.latestView.GetGroup(0))
	return group, s.drawProcess(func(p *process) bool { return !slices.Contains(group, p.device) }).device
}

// saveAwaitedJob submits a job whose client waits for an hour, and returns once it is saved.
func (s *simulation) saveAwaitedJob(submitter *device, inputSize int) *trackedJob {
	job := s.createJob()
	payload := s.createPayload(job, sharedProgram, inputSize)
	s.sendRequest(submitter.process, job, payload, 0, func(model.Answer) {}) // Otherwise Saved is postponed.
	s.sendRequest(submitter.process, job, payload, time.Hour, func(model.Answer) {})
	isSaved := func(d *device) bool { record := d.readRecord(job.key); return record != nil && record.Receipt != nil }
	if !s.runUntil(time.Minute, func() bool { return slices.ContainsFunc(s.listDevices(), isSaved) }) {
		s.fail("no-progress", "job %s is not saved", job.id)
	}
	return job
}

func (s *simulation) requireCommits(cause string, timeout time.Duration, jobs ...*trackedJob) {
	isPending := func(job *trackedJob) bool { return !s.hasCommittedCopy(job) }
	if !s.runUntil(timeout, func() bool { return !slices.ContainsFunc(jobs, isPending) }) {
		s.fail("no-progress", "%s: job %d of %d has not committed in %v", cause, slices.IndexFunc(jobs, isPending), len(jobs), timeout)
	}
	for _, job := range jobs {
		reader := s.drawProcess(func(p *process) bool {
			record := p.device.readRecord(job.key)
			return record != nil && record.IsCommitted
		})
		if reader != nil {
			s.requestAnswer(reader, job, nil, 0)
		}
	}
}

func TestSavedJobLeavesWorkerThatMakesNoProgress(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(s *simulation, worker *device, group []*device){
		"cannot receive": func(s *simulation, worker *device, _ []*device) {
			s.startPartition(s.selectDevices(worker), true, time.Hour).reverse()
		},
		"hears no reply about jobs": func(s *simulation, worker *device, _ []*device) {
			s.dropJobReplies(worker, time.Hour)
		},
		"hears three members of seven": func(s *simulation, worker *device, group []*device) {
			s.dropMessages(s.selectDevices(removeDevices(slices.Clone(group), worker)[:4]...), s.selectDevices(worker), classPromise|classAccepted|classOther)
		},
		"cannot send its outcome": func(s *simulation, worker *device, _ []*device) {
			s.dropMessages(s.selectDevices(worker), allSlots, classAcceptDone)
		},
		"gets no barrier": func(s *simulation, worker *device, _ []*device) {
			s.dropMessages(s.selectDevices(worker), allSlots, classBarrierCall)
		},
		"loses large datagrams": func(s *simulation, worker *device, _ []*device) { s.reduceMTU(worker, time.Hour) },
		"hangs": func(s *simulation, worker *device, _ []*device) {
			worker.process.executorPausedUntil = s.now + time.Hour
		},
	} {
		for _, outputSize := range []uint32{0, 100_000, model.MaxOutputSize} {
			for _, isInGroup := range []bool{false, true} {
				runOnSeeds(t, func(s *simulation) {
					group, worker := s.formMeshWithOutsider(14, outputSize)
					if isInGroup {
						worker = group[0]
					}
					job := s.saveAwaitedJob(worker, 8)
					impair(s, worker, group)
					s.requireCommits("a worker that "+name, history.CommitTimeout, job)
				})
			}
		}
	}
}

func TestHoldersThatHearNoRepliesLetTheOthersTakeOver(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		group, worker := s.formMeshWithOutsider(10, 0)
		job := s.saveAwaitedJob(worker, 8)
		for _, holder := range group[:3] {
			s.dropJobReplies(holder, time.Hour)
		}
		s.crashDevice(worker)
		s.requireCommits("three such holders", history.CommitTimeout, job)
	})
}

func TestQueuedJobsLeaveWorkerThatHangs(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		_, worker := s.formMeshWithOutsider(10, 0)
		others := removeDevices(s.listDevices(), worker)
		for _, d := range others {
			s.pauseWorkers(d, 10*time.Second)
		}
		worker.process.executorPausedUntil = s.now + time.Hour
		s.runFor(time.Millisecond)
		// Each job is dispatched to the only accepting worker, once its submitter has found that.
		var jobs []*trackedJob
		for _, submitter := range others[:3] {
			jobs = append(jobs, s.saveAwaitedJob(submitter, 8))
		}
		s.requireCommits("a worker that hangs", 50*time.Second, jobs...)
	})
}

func TestSavedJobLeavesWorkerThatCannotFetchItsInput(t *testing.T) {
	for name, impair := range map[string]func(*simulation, *device){
		"loses large datagrams": func(s *simulation, worker *device) { s.reduceMTU(worker, time.Hour) },
		"has a full disk":       func(s *simulation, worker *device) { worker.diskFullUntil = s.now + time.Hour },
	} {
		runOnSeeds(t, func(s *simulation) {
			group, worker := s.formMeshWithOutsider(10, 0)
			for _, d := range s.listDevices() {
				s.pauseWorkers(d, map[bool]time.Duration{true: 3 * time.Second, false: 20 * time.Second}[d == worker])
			}
			s.runFor(time.Millisecond)
			job := s.saveAwaitedJob(group[0], 100_000)
			impair(s, worker)
			s.requireCommits("a worker that "+name, 40*time.Second, job)
		})
	}
}

func TestJobsSavedWhileAllWorkersArePausedCommitInTimeOnOne(t *testing.T) {
	for _, deviceCount := range []int{1, 3, 7, 10, 11} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount = 64
			s.executor = executorProfile{workerCount: 1, minRunTime: model.MaxCPUTime, maxRunTime: model.MaxCPUTime}
			s.formMesh(deviceCount)
			devices := s.listDevices()
			for _, d := range devices {
				s.pauseWorkers(d, time.Hour)
			}
			var saved []*trackedJob
			for index := range 40 {
				job, startTime := s.createJob(), s.now
				answer := s.requestAnswer(devices[index%deviceCount].process, job, s.createPayload(job, sharedProgram, 8), 0)
				if answer.State == model.StateSaved {
					saved = append(saved, job)
				} else if answer.Cause != model.CauseNoWorker || s.now-startTime > 3*time.Second {
					s.fail("no-progress", "the cause is %d after %v; expected CauseNoWorker within 3 s", answer.Cause, s.now-startTime)
				}
			}
			if (len(saved) > 0) != (deviceCount <= 10) {
				s.fail("no-progress", "%d devices saved %d jobs", deviceCount, len(saved))
			}
			p := devices[0].process
			p.workersPausedUntil = s.now
			p.scheduleCallback(0, p.resumeWorkers)
			s.requireCommits("one resumed worker", history.CommitTimeout, saved...)
		})
	}
}

func TestSavedJobsWithLargeOutputsFitTheUplink(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.executor = executorProfile{workerCount: 8, minRunTime: time.Second, maxRunTime: time.Second, blobOutputThreshold: 255, blobSize: model.MaxOutputSize}
		s.formMesh(3)
		worker := s.listDevices()[0]
		for _, d := range s.listDevices()[1:] {
			s.pauseWorkers(d, time.Hour)
		}
		s.commitNewJob(time.Minute)
		var saved []*trackedJob
		for range 32 {
			job := s.createJob()
			s.sendRequest(worker.process, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
				if answer.State == model.StateSaved {
					saved = append(saved, job)
				}
			})
		}
		s.runFor(15 * time.Second)
		if len(saved) == 0 {
			s.fail("no-progress", "no job was saved")
		}
		s.requireCommits("a burst of large outputs", 45*time.Second, saved...)
	})
}

func TestSavedJobLeavesWorkersThatKeepRestarting(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.tuning.LeaseDuration = 1, time.Second
		s.executor = executorProfile{workerCount: 1, minRunTime: 5 * time.Second, maxRunTime: 5 * time.Second}
		s.formMesh(7)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		for _, d := range group[2:6] {
			s.pauseWorkers(d, time.Hour)
		}
		s.runFor(time.Minute)
		// The first two holders, which take over before the others, restart during each of their runs.
		s.onExecution = func(worker *process, _ *model.Job) {
			if slices.Contains(group[:2], worker.device) {
				s.schedule(4*time.Second, func() { s.restartDevice(worker.device) })
			}
		}
		s.requireCommits("two workers that keep restarting", 50*time.Second, s.saveAwaitedJob(group[0], 8))
	})
}
