package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/history"
	"cepheid.example/ceres/internal/wire"
)

// runSnapshotFromJoiner lets a member that lags by one view hear first from a device
// that started from that view's snapshot, and so has no decision to serve.
func runSnapshotFromJoiner(s *simulation) {
	s.tuning.ShardCount = 16
	s.formMesh(7)
	laggard := s.drawProcess(func(p *process) bool { return !p.core.GetStatus().IsLeader })
	incarnation, epoch := laggard.peer.Incarnation, s.latestView.Epoch

	cut := s.startPartition(s.selectDevices(laggard.device), false, time.Hour)
	joiner := s.startNewDevice(s.addSlot())
	if !s.runUntil(3*time.Second, func() bool { return s.latestView.Epoch > epoch }) {
		s.fail("no-progress", "view %d did not end", epoch)
	}
	view := s.latestView
	laggard.scheduleCallback(0, func() {
		laggard.core.HandleEnvelope(joiner.process.peer, wire.Envelope{
			Epoch: view.Epoch, BranchHash: view.GetBranchHash(), Message: &wire.ViewSnapshot{Snapshot: view.MakeSnapshot()},
		})
	})
	s.runFor(time.Millisecond)
	s.healPartition(cut)
	s.awaitReadiness("the snapshot", history.CommitTimeout)
	if laggard.peer.Incarnation != incarnation {
		s.fail("no-progress", "%s gave up its membership for a snapshot of view %d, from view %d", laggard.device.name, view.Epoch, epoch)
	}
}

func TestMemberThatLagsBrieflyIgnoresASnapshot(t *testing.T) {
	for seed := range uint64(5) {
		if failure := (&Scenario{run: runSnapshotFromJoiner}).simulate(Options{Seed: seed}).Failure; failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
	}
}
