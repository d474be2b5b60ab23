package scheduler

import (
	"testing"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

func TestInterpreterMajorityOffersATrapToTheFastWorker(t *testing.T) {
	s, _ := makeScheduler(model.Member{Workers: 1, Speed: 100})
	fast := s.env.View.Members[1]
	fast.Speed = 8000
	for _, exitCode := range []uint32{1, model.ExitCodeTrap} {
		finished := s.addTask(model.JobKey{byte(exitCode)}, &model.Job{})
		finished.isSaved = true
		finished.propose()
		finished.finishRun(model.Spec{}, &model.Outcome{ExitCode: exitCode}, nil)
		isOffered := finished.remote != nil && finished.remote.worker == fast
		if isOffered != (exitCode == model.ExitCodeTrap) {
			t.Fatalf("exit code %d: isOffered is %t", exitCode, isOffered)
		}
		if isOffered {
			finished.handleDispatchStatus(&wire.DispatchStatus{State: wire.DispatchDeclined})
		}
		if finished.remote != nil || finished.proposal == nil || finished.outcome == nil {
			t.Errorf("exit code %d: the task does not propose its own outcome", exitCode)
		}
	}
}
