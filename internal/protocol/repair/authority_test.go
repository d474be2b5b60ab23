package repair

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// runWithoutVerifyRequests advances time by duration, and drops each VerifyRequest from sender to one of receivers.
func (m *testMesh) runWithoutVerifyRequests(duration time.Duration, sender *testDevice, receivers ...*testDevice) {
	for end := m.now + duration; m.now < end; m.step() {
		m.inFlight = slices.DeleteFunc(m.inFlight, func(message testMessage) bool {
			envelope, err := wire.DecodeEnvelope(message.from, message.encoded)
			if err != nil {
				m.t.Fatalf("decode a message: %v", err)
			}
			_, isRequest := envelope.Message.(*wire.VerifyRequest)
			return isRequest && message.from.Device == sender.env.Self.Device &&
				slices.ContainsFunc(receivers, func(d *testDevice) bool { return d.env.Self.Device == message.to })
		})
	}
}

func TestCatchUpSkipsSourcesThatAnswerNoVerifyRequest(t *testing.T) {
	for responsiveIndex := range 4 {
		m := newTestMesh(t, 5, 5, nil)
		m.fillShards(3, 10)
		member, sources := m.devices[4], slices.Clone(m.devices[:4])
		m.abandonDevices(nil)
		m.runWithoutVerifyRequests(5*time.Second, member, sources...)
		if member.IsVoter(0) {
			t.Fatal("the member is a voter without a verification")
		}
		m.changeView(nil, nil, []*testDevice{member})
		m.runWithoutVerifyRequests(20*time.Second, member, slices.Delete(sources, responsiveIndex, responsiveIndex+1)...)
		if !member.IsVoter(0) {
			t.Errorf("the member is no voter after 20 s although source %d answers", responsiveIndex)
		}
	}
}
