package transport

import (
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// testGatekeeper refuses the devices in reasons, and states "test".
type testGatekeeper struct{ reasons sync.Map }

func (g *testGatekeeper) CheckAdmission(credentials Credentials) error {
	reason, _ := g.reasons.Load(credentials.Device)
	err, _ := reason.(error)
	return err
}

func (*testGatekeeper) GetStatement() string { return "test" }

func (e *endpoint) refuseDevice(device model.DeviceID, reason error) {
	e.gatekeeper.(*testGatekeeper).reasons.Store(device, reason)
	e.RecheckAdmissions()
}

func TestBothSidesListARefusal(t *testing.T) {
	invite := newInvite()
	refusing, refused := startDevice(t, invite), startDevice(t, invite)
	refusing.refuseDevice(refused.peer.Device, ErrFeatureLevel)
	refused.sendText(refusing.peer, "join")
	refused.expectRejection(t, ErrFeatureLevel)
	for other, refusals := range map[*endpoint][]Refusal{refused: refusing.ListRefusedDevices(time.Hour), refusing: refused.ListExclusions(time.Hour)} {
		expected := Credentials{Device: other.peer.Device, Key: other.peer.Key, Generation: identity.FirstGeneration, Statement: "test"}
		if len(refusals) != 1 || refusals[0].Credentials != expected || refusals[0].Address != other.LocalAddress() {
			t.Errorf("the refusals are %+v; expected one with %+v at %v", refusals, expected, other.LocalAddress())
		}
	}
}

// An outsider sees certificates and challenges, but lacks the pairwise key.
func TestRejectionWithoutAValidTagProvesNothing(t *testing.T) {
	invite := newInvite()
	refusing, refused := startDevice(t, invite), startDevice(t, invite)
	forged := handshake{
		mesh: refusing.meshID, key: refusing.device.Key, instance: refusing.device.Instance, incarnation: refusing.incarnation,
		certificate: refusing.device.Certificate, answered: refused.issueChallenge(1, refused.clock.now()),
		reasonCode: encodeRejectionReason(identity.ErrKeyRevoked),
	}
	data := append(forged.append(nil), make([]byte, tagSize)...)
	data[0] = kindProvenRejection
	sendDatagrams(t, refused, data)
	refused.expectRejection(t, identity.ErrKeyRevoked)
	if exclusions := refused.ListExclusions(time.Hour); len(exclusions) > 0 {
		t.Errorf("a rejection with a zero tag proves %+v; expected it to be ignored", exclusions)
	}
}
