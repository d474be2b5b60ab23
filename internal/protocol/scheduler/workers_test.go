package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestCrashedJobReturnsToItsWitnessOnlyIfNoOtherWorkerAccepts(t *testing.T) {
	for _, isOtherAccepting := range []bool{true, false} {
		s, _ := makeScheduler(model.Member{})
		job, witness := &model.Job{ID: "crashing"}, s.env.View.Members[1]
		s.workers.recordLoad(witness.Device, wire.Load{IsAccepting: true}, time.Millisecond)
		for _, other := range s.env.View.Members[2:] {
			s.workers.recordLoad(other.Device, wire.Load{IsAccepting: isOtherAccepting, WaitMillis: 1500}, 200*time.Millisecond)
		}
		// The takeover that dispatched the job has ended, so no task excludes the witness.
		s.HandleMessage(&witness.Peer, &wire.DispatchStatus{
			Key: model.HashJobID(job.ID), State: wire.DispatchDeclined, Witness: &wire.Witness{Device: witness.Device, ExitCode: model.ExitCodeTrap},
		})
		worker := s.chooseWorker(job, nil, 0).remote
		if worker == nil {
			t.Fatalf("isOtherAccepting %t: no remote worker was chosen", isOtherAccepting)
		}
		if isWitness := worker == witness; isWitness == isOtherAccepting {
			t.Errorf("isOtherAccepting %t: isWitness is %t; expected %t", isOtherAccepting, isWitness, !isOtherAccepting)
		}
	}
}
