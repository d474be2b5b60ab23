package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// runRestoredSnapshots takes images of all devices, commits and saves jobs in the same epoch, and starts the images in place
// of the originals. No view shows a fork when the originals return. Their jobs must commit again or be listed as conflicts (C7).
func runRestoredSnapshots(s *simulation) {
	s.tuning.ShardCount, s.groupSize = drawChoice(s.random, 1, 4), drawChoice(s.random, 3, 7)
	s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
	s.link = linkProfile{roundTripTime: 2 * time.Millisecond} // No write marks a member, which would end the epoch.
	s.formMesh(s.options.DeviceCount)
	for range 30 {
		s.commitNewJob(clientTimeout)
	}
	s.runFor(30 * time.Second)
	devices, imageEpoch, sharedCount := s.listDevices(), s.latestView.Epoch, len(s.jobs)
	for _, d := range devices {
		s.backUpDevice(d)
	}
	answers := s.commitAndSaveJobs(20, 2)
	lostJobs := slices.Clone(s.jobs[sharedCount:])
	s.syncDisks()
	if s.latestView.Epoch != imageEpoch {
		s.fail("set-up", "the originals have view %d, and the images were made in view %d", s.latestView.Epoch, imageEpoch)
	}
	s.crashDevices(devices)
	s.forgetAnswers(lostJobs, exemptionForked)
	s.deadlines = nil // The 60 s of the saved jobs count from the return of the originals.
	originals := map[*device]*image{}
	for _, d := range devices {
		originals[d] = new(d.clone())
		s.rollBackDevice(d)
	}
	s.runFor(30 * time.Second)

	// If all are resubmitted, both sides hold the same keys.
	var conflictIDs []string
	stride := drawChoice(s.random, 1, 3, len(lostJobs)+1)
	for index := stride - 1; index < len(lostJobs); index += stride {
		job := lostJobs[index]
		conflictIDs = append(conflictIDs, job.id)
		answers[job] = s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), clientTimeout)
	}
	isReturnInPlace := s.random.drawChance(0.5)
	for _, d := range devices {
		if isReturnInPlace {
			s.restoreImage(d, originals[d], false)
			s.runFor(20 * time.Second)
		} else {
			s.cloneImage(d, originals[d])
		}
	}
	s.runFor(history.CommitTimeout)
	for _, job := range lostJobs {
		s.requireAnswerInGroup(job, answers[job])
	}
	var listedIDs []string
	for _, d := range s.listDevices() {
		listedIDs = append(listedIDs, d.supersededIDs...)
	}
	slices.Sort(listedIDs)
	slices.Sort(conflictIDs)
	listedIDs = slices.Compact(listedIDs)
	if !slices.Equal(listedIDs, conflictIDs) {
		s.fail("unreported-conflict", "the devices list jobs %q as superseded; expected %q", listedIDs, conflictIDs)
	}
	s.finishScenario()
}

// commitAndSaveJobs commits commitCount new jobs, pauses all executors, and saves saveCount more.
func (s *simulation) commitAndSaveJobs(commitCount, saveCount int) map[*trackedJob]model.Answer {
	answers := map[*trackedJob]model.Answer{}
	submitJobs := func(count int, wait time.Duration, expected history.Status) {
		for range count {
			job := s.createJob()
			answers[job] = s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), wait)
			if actual := convertStatus(answers[job]); actual != expected {
				s.fail("set-up", "job %s is %s; expected %s", job.id, actual, expected)
			}
		}
	}
	submitJobs(commitCount, clientTimeout, history.StatusCommitted)
	for _, p := range s.listReachableProcesses() {
		p.executorPausedUntil = s.now + time.Hour
	}
	submitJobs(saveCount, 0, history.StatusSaved)
	return answers
}

// requireAnswerInGroup demands that each member of the group of job has committed the spec of answer, and its outcome if it has one.
func (s *simulation) requireAnswerInGroup(job *trackedJob, answer model.Answer) {
	for _, d := range s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard())) {
		switch record := d.readRecord(job.key); {
		case record.GetStage() != model.StageCommitted:
			s.fail("lost-job", "%s has not committed job %s", d.name, job.id)
		case record.Spec != answer.Spec || answer.Outcome != nil && fingerprintOutcome(record.Outcome) != fingerprintOutcome(answer.Outcome):
			s.fail("second-outcome", "%s has committed job %s with another spec or outcome than its client received", d.name, job.id)
		case record.HasBlobOutput() && !d.hasIntactBlob(record.Outcome.OutputRef):
			s.fail("lost-job", "%s lacks the output of job %s", d.name, job.id)
		}
	}
}
