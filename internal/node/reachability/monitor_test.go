package reachability

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

// testMesh runs a monitor, one tick a second, against peers that echo by the next tick.
type testMesh struct {
	*Monitor
	input      Input
	hasQuorum  bool
	isEchoed   func(index int, probe transport.Probe) bool
	probeCount int
}

func newTestMesh(peerCount int, seed uint64, isEchoed func(index int, probe transport.Probe) bool) *testMesh {
	random := rand.New(rand.NewPCG(seed, 0))
	makePeer := func(index int) *model.Peer { return &model.Peer{Device: model.DeviceID{byte(index), byte(index >> 8)}} }
	return &testMesh{Monitor: NewMonitor(random), hasQuorum: true, isEchoed: isEchoed, input: Input{
		PeerCount: peerCount,
		FindPeer:  func(device model.DeviceID) *model.Peer { return &model.Peer{Device: device} },
		SamplePeers: func(count int) (peers []*model.Peer) {
			for _, index := range random.Perm(peerCount)[:min(count, peerCount)] {
				peers = append(peers, makePeer(index))
			}
			return peers
		},
	}}
}

func (m *testMesh) runTicks(count int) *Report {
	for range count {
		m.input.Now += time.Second
		if m.hasQuorum {
			m.input.QuorumUntil = m.input.Now + 6*time.Second
		}
		requests := m.Advance(m.input)
		m.input.Echoes, m.probeCount = nil, m.probeCount+len(requests)
		for _, request := range requests {
			if device := request.Peer.Device; m.isEchoed(int(device[0])|int(device[1])<<8, request.Probe) {
				m.input.Echoes = append(m.input.Echoes, transport.Echo{Device: device, Probe: request.Probe})
			}
		}
	}
	return new(m.GetReport())
}

func echoAll(int, transport.Probe) bool { return true }

func TestHealthyDeviceSendsFewProbes(t *testing.T) {
	for peerCount, expectedCount := range map[int]int{4: 4000 / 10, 4000: 4000 / 400} {
		m := newTestMesh(peerCount, 1, echoAll)
		if report := m.runTicks(4000); report.HasFindings() || m.probeCount < expectedCount/2 || m.probeCount > expectedCount*3/2 {
			t.Errorf("%d peers: %d probes and %+v; expected about %d and no finding", peerCount, m.probeCount, report, expectedCount)
		}
	}
}

func TestIsolationIsFoundAndEnds(t *testing.T) {
	for _, test := range []struct {
		peerCount, reachableCount int
		isIsolated                bool
	}{{6, 1, true}, {6, 2, true}, {6, 3, false}, {3, 1, true}, {3, 2, false}, {2, 1, false}, {40, 19, true}, {40, 20, false}, {200, 4, true}, {200, 60, true}, {200, 120, false}} {
		m := newTestMesh(test.peerCount, 1, func(index int, _ transport.Probe) bool { return index < test.reachableCount })
		m.input.IsSuspicious = true
		if report := m.runTicks(25); report.IsIsolated != test.isIsolated || len(report.RoundTrip.Failed) == 0 {
			t.Errorf("%+v: report is %+v", test, report)
		}
		m.isEchoed = echoAll
		if m.runTicks(4).IsIsolated || m.runTicks(40).HasFindings() {
			t.Errorf("%+v: report after the repair is %+v", test, m.GetReport())
		}
	}
}

func TestIsolationSurvivesChurn(t *testing.T) {
	m := newTestMesh(1000, 1, func(int, transport.Probe) bool { return false })
	m.input.IsSuspicious = true
	departed := map[model.DeviceID]bool{}
	m.input.FindPeer = func(device model.DeviceID) *model.Peer {
		if departed[device] {
			return nil
		}
		return &model.Peer{Device: device}
	}
	m.runTicks(60)
	for index := range 600 { // 12% a minute
		if !m.runTicks(1).IsIsolated {
			t.Fatalf("the isolation ended after %d s", index)
		}
		for _, peer := range m.input.SamplePeers(2) {
			departed[peer.Device] = true
		}
	}
}

func TestOutageOfDeviceIsNoFinding(t *testing.T) {
	m := newTestMesh(6, 1, func(int, transport.Probe) bool { return false })
	m.hasQuorum, m.input.IsSuspicious = false, true
	for range 100 {
		if report := m.runTicks(1); report.HasFindings() {
			t.Fatalf("report without a quorum is %+v", report)
		}
	}
	m.hasQuorum = true
	if !m.runTicks(30).IsIsolated {
		t.Fatal("the device is not isolated once relays bring it a quorum")
	}
	m.hasQuorum = false
	if !m.runTicks(20).IsIsolated || m.runTicks(20).IsIsolated {
		t.Error("expected the isolation to end isolationRetention after the quorum")
	}
}

func TestFaultIsBlamedOnDeviceUnlessOnePeerExplainsIt(t *testing.T) {
	for _, option := range []transport.Probe{transport.ProbeFullSize, transport.ProbeListedAddress} {
		for _, faultyCount := range []int{1, 6} {
			report := newTestMesh(6, 1, func(index int, probe transport.Probe) bool {
				return index >= faultyCount || probe&option == 0 || probe == controlProbe
			}).runTicks(300)
			failed, other, isBlamed := report.FullSize.Failed, report.ListedAddress.Failed, report.DropsFullSize()
			if option == transport.ProbeListedAddress {
				failed, other, isBlamed = other, failed, report.IsAddressUnreachable()
			}
			if len(failed) != min(faultyCount, detailedCount) || isBlamed != (faultyCount == 6) || len(slices.Concat(other, report.RoundTrip.Failed)) > 0 {
				t.Errorf("option %d fails on %d of 6 paths: report is %+v", option, faultyCount, report)
			}
		}
	}
}

// A queue that is limited in bytes and full has room only for small datagrams.
func TestFullQueueIsNoFinding(t *testing.T) {
	m := newTestMesh(100, 1, func(_ int, probe transport.Probe) bool { return probe&transport.ProbeFullSize == 0 })
	for range 300 {
		if report := m.runTicks(1); report.HasFindings() {
			t.Fatalf("report at %v is %+v; expected no finding", m.input.Now, report)
		}
	}
}

func TestSmallMTUIsKeptUntilFullSizeProbePasses(t *testing.T) {
	m := newTestMesh(6, 1, func(_ int, probe transport.Probe) bool {
		return probe&transport.ProbeFullSize == 0 || probe == controlProbe
	})
	m.runTicks(60)
	m.isEchoed = func(_ int, probe transport.Probe) bool { return probe&transport.ProbeFullSize == 0 }
	if !m.runTicks(60).DropsFullSize() {
		t.Error("DropsFullSize is false behind a full queue; expected the earlier finding")
	}
	m.isEchoed = echoAll
	if report := m.runTicks(60); report.HasFindings() {
		t.Errorf("report after the repair is %+v; expected no finding", report)
	}
}

// A third of the round trips fail on a link with 18% loss each way.
func TestLossyLinkIsNeverBlamed(t *testing.T) {
	for _, peerCount := range []int{4, 6, 100} {
		random := rand.New(rand.NewPCG(2, 0))
		m := newTestMesh(peerCount, 1, func(int, transport.Probe) bool { return random.IntN(3) > 0 })
		for range 20000 {
			if report := m.runTicks(1); report.IsIsolated || report.IsAddressUnreachable() {
				t.Fatalf("%d peers: report at %v is %+v", peerCount, m.input.Now, report)
			}
		}
	}
}
