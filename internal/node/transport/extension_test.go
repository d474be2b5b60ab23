package transport

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestFramesOfLaterReleasesAreSkipped(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.mutex.Lock()
	s := a.selectSession(b.peer, a.clock.now())
	copy(a.queueFrame(s, classControl, frameEcho+1, Control, 4), "kind")
	copy(a.queueFrame(s, classControl, frameMessage, channelCount, 7), "channel")
	a.mutex.Unlock()
	a.sendText(b.peer, "known")
	b.expectText(t, a, "known")
	if counters := b.GetCounters(); counters.DatagramsReceived != 1 || counters.Drops["malformed"] != 0 {
		t.Errorf("counters are %+v, expected one well-formed datagram", counters)
	}
}

func TestHandshakeWithExtensionsCompletes(t *testing.T) {
	invite := newInvite()
	a, b := startDevice(t, invite), startDevice(t, invite)
	a.mutex.Lock()
	hello := handshake{
		challenge: a.issueChallenge(0, a.clock.now()), mesh: a.meshID, key: a.device.Key, instance: a.device.Instance,
		incarnation: a.incarnation, certificate: a.device.Certificate, extensions: model.ExtensionFields{1: "added"}.Encode(),
	}
	p := newPacket(route{remote: b.LocalAddress()}, classControl, 0)
	p.size = len(hello.append(p.data[:0]))
	a.sealed[classControl].push(p)
	a.unlockAndTransmit()
	b.waitForHandshakes(t, 1)

	reply := hello
	reply.answered, reply.sequence = challenge{1}, 7
	if decoded, isValid := decodeHandshake(append(reply.append(nil), make([]byte, tagSize)...)); !isValid || decoded != reply {
		t.Errorf("decoded %+v, %v, expected %+v", decoded, isValid, reply)
	}
}

func TestRejectionReasonOfLaterReleaseIsReported(t *testing.T) {
	a := startDevice(t, newInvite())
	issued := a.issueChallenge(0, a.clock.now())
	sendDatagrams(t, a, append(append([]byte{kindRejection, WireVersion}, issued[:]...), byte(len(rejectionReasons))))
	a.expectRejection(t, ErrUnknownReason)
}
