package membership

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestFailedFetchesTryOtherPeersThanTheLatest(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	hint := wire.Envelope{Epoch: machinetest.Epoch + 2, BranchHash: s.Env.View.GetBranchHash(), Message: &wire.ViewHint{}}
	s.Deliver(s.GetPeer(1), hint)
	for range 300 {
		s.membership.joiner.pollTimer.Stop() // Its polls are ViewRequests too.
		s.Deliver(s.GetPeer(2), hint)
		s.RunFor(time.Second / 10)
		s.FinishSyncs()
		for _, sent := range machinetest.TakeSent[*wire.ViewRequest](s.Device) {
			if sent.To == s.GetPeer(1).Device {
				return
			}
		}
	}
	t.Error("no request of 30 s went to the earlier peer")
}
