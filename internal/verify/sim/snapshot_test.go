package sim

import (
	"reflect"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

// runSnapshotFromJoiner lets a member that lags by one view hear first from a device
// that started from that view's snapshot, and so has no decision to serve.
func runSnapshotFromJoiner(s *simulation) {
	s.tuning.ShardCount = 16
	s.formMesh(7)
	laggard := s.drawProcess(func(p *process) bool { return !p.core.GetStatus().IsLeader })
	incarnation, epoch := laggard.peer.Incarnation, s.latestView.Epoch

	var cut *partition
	s.onSend = func(sent sentMessage) {
		if sent.class == classViewAccept {
			cut, s.onSend = s.startPartition(s.selectDevices(laggard.device), false, time.Hour), nil
		}
	}
	joiner := s.startNewDevice(s.addSlot())
	if !s.runUntil(3*time.Second, func() bool { return s.latestView.Epoch > epoch }) {
		s.fail("no-progress", "view %d did not end", epoch)
	}
	if actual := laggard.core.GetView().Epoch; actual != epoch {
		s.fail("set-up", "%s has view %d; expected %d", laggard.device.name, actual, epoch)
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
	runOnSeedCount(t, 5, runSnapshotFromJoiner)
}

func TestUnacknowledgedViewTransfersAreBounded(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(3)
		server := s.drawProcess(isAnyProcess)
		countSnapshots := func() int64 { return s.traffic[reflect.TypeFor[*wire.ViewSnapshot]()].MessageCount }
		requestViews := func(first, count int, epoch model.Epoch, expectedCount int64) {
			t.Helper()
			previousCount := countSnapshots()
			server.scheduleCallback(0, func() {
				for index := range count {
					peer := &model.Peer{Device: model.DeviceID{1, byte(first + index)}, Incarnation: 1}
					server.core.HandleEnvelope(peer, wire.Envelope{Epoch: epoch, BranchHash: s.latestView.GetBranchHash(), Message: &wire.ViewRequest{}})
				}
			})
			s.runFor(10 * time.Millisecond)
			if actual := countSnapshots() - previousCount; actual != expectedCount {
				t.Errorf("%d requests of epoch %d got %d snapshots; expected %d", count, epoch, actual, expectedCount)
			}
		}
		requestViews(0, 1, 0, 1)
		requestViews(0, 1, 0, 0)
		requestViews(0, 100, 0, 7)
		requestViews(0, 2, s.latestView.Epoch, 0)
		requestViews(2, 100, 0, 2)
		s.runFor(2 * time.Second)
		requestViews(0, 100, 0, 8)
	})
}
