package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The whole group is cut off, as a minority, at the moment that the job starts to run.
func TestMinorityCommitsOnlyJustAfterTheCut(t *testing.T) {
	const window = 100 * time.Millisecond
	commitCount := 0
	for _, runTime := range []time.Duration{time.Millisecond, 30 * time.Millisecond, window, 2 * time.Second} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount, s.link.lossProbability = 1, 0
			s.executor.minRunTime, s.executor.maxRunTime = runTime, runTime
			s.formMesh(15)
			group, job := s.listGroupDevices(s.latestView.GetGroup(0)), s.createJob()
			var cutTime time.Duration
			s.onExecution = func(*process, *model.Job) {
				cutTime, s.onExecution = s.now, nil
				s.startPartition(s.selectDevices(group...), false, time.Hour)
			}
			if s.requestAnswer(group[0].process, job, s.createPayload(job, sharedProgram, 8), 5*time.Second).State == model.StateCommitted {
				commitCount++
				if delay := s.history.Operations[0].End - cutTime; delay > window {
					t.Errorf("a run of %v commits %v after the cut; expected at most %v", runTime, delay, window)
				}
			}
			s.stopFaults()
			s.verifyProgress()
		})
	}
	if commitCount == 0 {
		t.Error("no job commits within the window, so the test does not reach it")
	}
}
