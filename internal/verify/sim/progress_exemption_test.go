package sim

import (
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// A run that never ends stands for a scheduler that stalls. Only a mesh without any worker may have that stall.
func TestMissingVerifierExemptsNoUnverifiedJob(t *testing.T) {
	t.Parallel()
	for workerCount, isFailureExpected := range map[int]bool{0: false, 1: true} {
		scenario := Scenario{run: func(s *simulation) {
			s.tuning.ShardCount, s.executor.verificationProbability = 1, 1
			s.formMesh(3)
			for _, d := range s.listDevices() {
				d.process.executorPausedUntil = never
			}
			job := s.createJob()
			if answer := s.requestAnswer(s.listDevices()[0].process, job, s.createPayload(job, sharedProgram, 8), 0); answer.State != model.StateSaved {
				s.fail("set-up", "job %s has state %d; expected saved", job.id, answer.State)
			}
			for _, d := range s.listDevices()[workerCount:] {
				d.process.workersPausedUntil = never
			}
			s.verifyProgress()
		}}
		failure := scenario.simulate(Options{Seed: 1}).Failure
		if isFailureExpected && !strings.Contains(fmt.Sprint(failure), "needs no verifier") || !isFailureExpected && failure != nil {
			t.Errorf("with workerCount %d the failure is %v; expected one: %t", workerCount, failure, isFailureExpected)
		}
	}
}
