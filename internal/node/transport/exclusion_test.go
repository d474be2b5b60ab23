package transport

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	trunkHistory  = model.History{Epoch: 12}
	branchHistory = model.History{Epoch: 11, Lineage: model.Lineage{{Epoch: 10, Hash: 7}}}
)

func makeRevocation(e *endpoint) model.Policy {
	return model.Policy{RevokedKeys: []model.KeyFingerprint{e.peer.Device.GetKeyFingerprint()}}
}

// startRefusedPair returns two devices of different histories with majorities, of which the first has revoked the second.
func startRefusedPair(t *testing.T) (refusing, refused *endpoint) {
	t.Helper()
	invite := newInvite()
	refusing, refused = startDevice(t, invite), startDevice(t, invite)
	refusing.SetMembers(branchHistory.Epoch, listMembers(refusing), makeRevocation(refused))
	refusing.SetHistory(branchHistory)
	refusing.SetHasMajority(true)
	refused.SetHistory(trunkHistory)
	refused.SetHasMajority(true)
	return refusing, refused
}

// awaitSecondRejection returns once the hello that follows a first rejection has been answered.
func awaitSecondRejection(t *testing.T, refused *endpoint, address string) {
	t.Helper()
	for range 2 {
		refused.mutex.Lock()
		refused.sendHellos(&model.Peer{Address: address}, 1, route{}.remote, refused.clock.now())
		refused.unlockAndTransmit()
		refused.expectRejection(t, identity.ErrKeyRevoked)
	}
}

func TestOnlyAnAdmittedDeviceOfAWorkingForkProvesAnExclusion(t *testing.T) {
	for name, test := range map[string]struct {
		prepare                    func(refusing, refused *endpoint)
		isProven, isCallerReported bool
	}{
		"fork":             {func(_, _ *endpoint) {}, true, true},
		"revoked refuser":  {func(refusing, refused *endpoint) { refused.SetMembers(12, nil, makeRevocation(refusing)) }, false, true},
		"outdated invite":  {func(_, refused *endpoint) { refused.SetMembers(12, nil, model.Policy{InviteGeneration: 2}) }, false, true},
		"no majority":      {func(refusing, _ *endpoint) { refusing.SetHasMajority(false) }, false, false},
		"outdated refuser": {func(refusing, _ *endpoint) { refusing.SetHistory(model.History{Epoch: 9}) }, false, true},
		"outdated caller":  {func(_, refused *endpoint) { refused.SetHistory(model.History{Epoch: 9}) }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			refusing, refused := startRefusedPair(t)
			test.prepare(refusing, refused)
			awaitSecondRejection(t, refused, refusing.peer.Address)
			if isProven := refused.HasProvenExclusion(time.Hour); isProven != test.isProven {
				t.Errorf("HasProvenExclusion is %v; expected %v", isProven, test.isProven)
			}
			if address := refusing.FindRejectedAbandonedDevice(time.Hour); address.IsValid() != test.isCallerReported {
				t.Errorf("the reported caller is %v; expected one: %v", address, test.isCallerReported)
			}
			if count := refusing.GetCounters().Sessions + refused.GetCounters().Sessions; count != 0 {
				t.Errorf("the devices hold %d sessions; expected 0", count)
			}
		})
	}
}

func TestOnlyAnOutdatedDeviceWithoutAMajorityIsNoRecentExclusion(t *testing.T) {
	for name, test := range map[string]struct {
		history               model.History
		hasMajority, isRecent bool
	}{
		"earlier view":                 {model.History{Epoch: 9}, false, false},
		"earlier view with a majority": {model.History{Epoch: 9}, true, true},
		"later view":                   {model.History{Epoch: 13}, false, true},
		"other branch":                 {branchHistory, false, true},
	} {
		refusing, refused := startRefusedPair(t)
		refusing.SetHistory(test.history)
		refusing.SetHasMajority(test.hasMajority)
		awaitSecondRejection(t, refused, refusing.peer.Address)
		if isRecent := refused.HasRecentExclusion(time.Hour); isRecent != test.isRecent {
			t.Errorf("%s: HasRecentExclusion is %v; expected %v", name, isRecent, test.isRecent)
		}
	}
}

func TestProvenExclusionEndsWithAdmissionOrRevocation(t *testing.T) {
	for name, endExclusion := range map[string]func(refusing, refused *endpoint){
		"admission": func(refusing, refused *endpoint) {
			refusing.SetMembers(13, listMembers(refusing), model.Policy{})
			refusing.sendText(refused.peer, "admitted")
		},
		"revocation": func(refusing, refused *endpoint) { refused.SetMembers(13, nil, makeRevocation(refusing)) },
	} {
		refusing, refused := startRefusedPair(t)
		awaitSecondRejection(t, refused, refusing.peer.Address)
		if !refused.HasProvenExclusion(time.Hour) || refused.HasProvenExclusion(0) {
			t.Fatal("HasProvenExclusion ignores the rejection or maxAge")
		}
		endExclusion(refusing, refused)
		waitUntil(t, "the end of the exclusion by "+name, func() bool { return !refused.HasProvenExclusion(time.Hour) })
	}
}

// An outsider sees certificates and challenges, but lacks the pairwise key.
func TestRejectionWithoutAValidTagProvesNothing(t *testing.T) {
	refusing, refused := startRefusedPair(t)
	forged := handshake{
		mesh: refusing.meshID, key: refusing.device.Key, instance: refusing.device.Instance, incarnation: refusing.incarnation,
		certificate: refusing.device.Certificate, answered: refused.issueChallenge(1, refused.clock.now()),
		extensions: refusing.encodeHistoryClaim().WithField(rejectionReasonTag, "\x04"),
	}
	data := append(forged.append(nil), make([]byte, tagSize)...)
	data[0] = kindProvenRejection
	sendDatagrams(t, refused, data)
	refused.expectRejection(t, identity.ErrKeyRevoked)
	if refused.HasProvenExclusion(time.Hour) {
		t.Error("a rejection with a zero tag is proven; expected it to be ignored")
	}
}
