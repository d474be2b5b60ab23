package transport

import "testing"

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

func TestRejectionReasonOfLaterReleaseIsReported(t *testing.T) {
	a := startDevice(t, newInvite())
	issued := a.issueChallenge(0, a.clock.now())
	sendDatagrams(t, a, append(append([]byte{kindRejection, WireVersion}, issued[:]...), byte(len(rejectionReasons))))
	a.expectRejection(t, ErrUnknownReason)
}
