package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// makeBlockedNewcomer returns a member that reaches no source. It stores viewCount
// decisions of field churn, followed by the eviction of 40% of the view and its own admission.
func makeBlockedNewcomer(t failer, deviceCount, viewCount int) *testDevice {
	const maxRemovalCount = 640
	m := newTestMesh(t, 0, 7, func(tuning *machine.Tuning) { tuning.ShardCount = 4096 })
	drawMembers := func(count int) (members []*model.Member) {
		for range count {
			members = append(members, &model.Member{Peer: model.Peer{Device: model.DeriveDeviceID(model.PublicKey{}, m.random.Uint64()), Incarnation: 1}})
		}
		return members
	}
	drawRemovals := func(count int) (devices []model.DeviceID) {
		for _, index := range m.random.Perm(len(m.view.Members))[:count] {
			devices = append(devices, m.view.Members[index].Device)
		}
		return devices
	}
	m.view = m.view.ApplyChange(&model.ViewChange{Admitted: drawMembers(deviceCount)})
	d := m.addDevice()
	d.ledger.PutCheckpoint(m.view.MakeSnapshot())
	applyChange := func(change *model.ViewChange) {
		decision := &model.Decision{Change: change}
		d.ledger.PutDecision(m.view.Epoch, decision)
		m.view = m.view.ApplyChange(change)
		d.installView(decision)
	}
	churnCount := max(1, deviceCount/500)
	for range viewCount {
		applyChange(&model.ViewChange{Admitted: drawMembers(churnCount), Removed: drawRemovals(churnCount)})
	}
	for removed := range slices.Chunk(drawRemovals(deviceCount*2/5), maxRemovalCount) {
		applyChange(&model.ViewChange{Removed: removed})
	}
	applyChange(&model.ViewChange{Admitted: []*model.Member{d.env.Self}})
	return d
}

func TestReplayRestoresLatestGapsInSeveralSteps(t *testing.T) {
	const viewCount = 40
	d := makeBlockedNewcomer(t, 20, viewCount)
	stepCount := 0
	for m := d.mesh; m.now < 30*time.Second; m.step() {
		if d.replayTimer.IsRunning() {
			stepCount++
		}
	}
	if stepCount < viewCount || stepCount >= 2*viewCount {
		t.Errorf("the replay took %d steps; expected one for each of about %d views", stepCount, viewCount)
	}
	for _, s := range d.shards {
		if s == nil {
			continue
		}
		unknown, gaps := d.findUnknownEpochs(s), s.state.Gaps
		if len(gaps) > maxRestoredGaps+1 || len(unknown) != 1 || unknown[0].To > 2 && len(gaps) <= maxRestoredGaps {
			t.Fatalf("shard %d has %d gaps and unknown epochs %v; expected the latest %d intervals since epoch 2", s.id, len(gaps), unknown, maxRestoredGaps+1)
		}
	}
}

// BenchmarkReplay reports the longest step of a blocked member; see journal/simulator-findings.md.
func BenchmarkReplay(b *testing.B) {
	for _, deviceCount := range []int{20, 1000, 4000} {
		for _, viewCount := range []int{59, 91, 256} {
			b.Run(fmt.Sprintf("devices=%d/views=%d", deviceCount, viewCount), func(b *testing.B) {
				var maxStepTime time.Duration
				for b.Loop() {
					for m := makeBlockedNewcomer(b, deviceCount, viewCount).mesh; m.now < time.Minute; {
						startTime := time.Now()
						m.step()
						maxStepTime = max(maxStepTime, time.Since(startTime))
					}
				}
				b.ReportMetric(maxStepTime.Seconds()*1000, "max-step-ms")
			})
		}
	}
}
