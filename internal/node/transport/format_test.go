package transport

import (
	"bytes"
	"testing"

	"golang.org/x/time/rate"

	"cepheid.example/ceres/internal/node/identity"
)

// startOfflineEndpoint returns an endpoint that sends nothing, so that a test can drive its receive path directly.
func startOfflineEndpoint(t testing.TB) (e *endpoint, peer *endpoint) {
	t.Helper()
	e, peer = startMemberPair(t, "")
	e.SetDropFilter(dropEverything)
	e.handshakeLimiter.SetLimit(rate.Inf)
	return e, peer
}

func FuzzUnauthenticatedDatagram(f *testing.F) {
	e, peer := startOfflineEndpoint(f)
	data := make([]byte, 100)
	header := dataHeader{mesh: meshTag(e.meshID[:]), sender: processID{peer.peer.Device, peer.peer.Incarnation}}
	header.encode(data)
	hello := handshake{
		challenge: challenge{1}, mesh: e.meshID, key: peer.device.Key, instance: peer.device.Instance,
		incarnation: identity.NewIncarnation(), certificate: peer.device.Certificate,
	}
	f.Add(data)
	f.Add(append(shortHeader{session: 1, epoch: 1, sequence: 300}.append(nil), data...))
	f.Add(hello.append(nil))
	hello.answered = challenge{2}
	f.Add(append(hello.append(nil), make([]byte, tagSize)...))
	f.Add(append([]byte{kindRejection}, make([]byte, rejectionSize-1)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		e.handleDatagrams([]datagram{{bytes.Clone(data), route{remote: peer.LocalAddress()}}})
		e.expectNoMessage(t)
		if counters := e.GetCounters(); counters.Handshakes != 0 || counters.Sessions > 1 || len(e.rejections) != 0 {
			t.Fatalf("an unauthenticated datagram had an effect: %+v", counters)
		}
	})
}

func FuzzFrames(f *testing.F) {
	e, peer := startOfflineEndpoint(f)
	p := newPacket(route{remote: peer.LocalAddress()}, classControl, 0)
	copy(p.appendFrame(frameMessage, Blob, 5), "hello")
	(&status{messageID: 0, base: 1, missing: 0xFF}).encode(p.appendFrame(frameStatus, Control, statusSize))
	(&fragment{messageID: 1, messageSize: fragmentSize + 20, index: 1}).encode(p.appendFrame(frameFragment, Repair, fragmentHeaderSize+20))
	f.Add(p.data[:p.size])
	f.Fuzz(func(t *testing.T, frames []byte) {
		e.mutex.Lock()
		defer e.unlockAndTransmit()
		e.sequenceCount = 0
		s := e.openMemberSession(processID{peer.peer.Device, peer.peer.Incarnation}, e.clock.now())
		s.window.accept(100)
		e.sendLargeMessage(s, Control, make([]byte, 70*fragmentSize), e.clock.now())
		e.handleFrames(s, frames, route{}, e.clock.now())
		for channel := range channelCount {
			for _, message := range e.inbox[channel] {
				if len(message.Payload) > len(frames) {
					t.Errorf("%d bytes of frames delivered %d bytes", len(frames), len(message.Payload))
				}
			}
			e.inbox[channel] = nil
		}
		e.dropSession(s)
		e.requestMissingFragments(e.clock.now() + reorderTimeout)
		if e.reassembly.byteCounts != [channelCount]int{} {
			t.Errorf("reassembly holds %v bytes of a dropped session", e.reassembly.byteCounts)
		}
	})
}
