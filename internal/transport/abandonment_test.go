package transport

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/identity"
	"cepheid.example/ceres/internal/model"
)

func TestOnlyAnAdmittedDeviceProvesAnAbandonment(t *testing.T) {
	for name, test := range map[string]struct {
		isSenderRevoked, hasWrongKey, expectsProof bool
	}{
		"admitted sender": {expectsProof: true},
		"revoked sender":  {isSenderRevoked: true},
		"wrong key":       {hasWrongKey: true},
	} {
		invite := newInvite()
		member, abandoned := startDevice(t, invite), startDevice(t, invite)
		member.SetMembers(1, listMembers(member), model.Policy{AbandonedDevices: []model.DeviceID{abandoned.peer.Device}})
		if test.isSenderRevoked {
			abandoned.SetMembers(1, listMembers(abandoned), model.Policy{RevokedKeys: []model.KeyFingerprint{member.peer.Device.GetKeyFingerprint()}})
		}
		if test.hasWrongKey {
			member.mutex.Lock()
			member.candidates[abandoned.peer.Device] = &remoteDevice{id: abandoned.peer.Device, key: abandoned.peer.Key, generation: identity.FirstGeneration}
			member.mutex.Unlock()
		}
		abandoned.sendText(&model.Peer{Address: member.peer.Address}, "join")
		select {
		case reason := <-abandoned.rejections:
			if !errors.Is(reason, identity.ErrDeviceAbandoned) || errors.Is(reason, ErrAbandonmentProven) != test.expectsProof {
				t.Errorf("%s: rejection is %#v; expected an abandonment whose proof is %t", name, reason, test.expectsProof)
			}
		case <-time.After(testTimeout):
			t.Fatalf("%s: no rejection", name)
		}
		abandoned.Close()
	}
}
