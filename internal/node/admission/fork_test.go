package admission

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	trunkHistory  = model.History{Epoch: 12}
	branchHistory = model.History{Epoch: 11, Lineage: model.Lineage{{Epoch: 10, Hash: 7}}}
)

// startRefusedPair returns two devices of different histories with majorities, of which the first has revoked the second.
func startRefusedPair(t *testing.T) (refusing, refused *endpoint) {
	t.Helper()
	invite := newInvite()
	refusing, refused = startEndpoint(t, identity.NewDevice(invite), 1), startEndpoint(t, identity.NewDevice(invite), 1)
	refusing.setView(branchHistory, makeRevocation(refused.device.ID), refusing)
	refusing.SetHasMajority(true)
	refused.setView(trunkHistory, model.Policy{})
	refused.SetHasMajority(true)
	return refusing, refused
}

func (e *endpoint) setHistory(history model.History) { e.setView(history, e.view.Load().Policy) }

func awaitRejection(t *testing.T, refusing, refused *endpoint) {
	t.Helper()
	if err := refused.sendText(t, refusing, "refused"); !errors.Is(err, identity.ErrKeyRevoked) {
		t.Fatalf("the result is %v; expected %v", err, identity.ErrKeyRevoked)
	}
}

func TestOnlyAnAdmittedDeviceOfAWorkingForkProvesAnExclusion(t *testing.T) {
	for name, test := range map[string]struct {
		prepare                    func(refusing, refused *endpoint)
		isProven, isCallerReported bool
	}{
		"fork":             {func(_, _ *endpoint) {}, true, true},
		"revoked refuser":  {func(refusing, refused *endpoint) { refused.setView(trunkHistory, makeRevocation(refusing.device.ID)) }, false, true},
		"outdated invite":  {func(_, refused *endpoint) { refused.setView(trunkHistory, model.Policy{InviteGeneration: 2}) }, false, true},
		"no majority":      {func(refusing, _ *endpoint) { refusing.SetHasMajority(false) }, false, false},
		"outdated refuser": {func(refusing, _ *endpoint) { refusing.setHistory(model.History{Epoch: 9}) }, false, true},
		"outdated caller":  {func(_, refused *endpoint) { refused.setHistory(model.History{Epoch: 9}) }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			refusing, refused := startRefusedPair(t)
			test.prepare(refusing, refused)
			awaitRejection(t, refusing, refused)
			if isProven := refused.HasProvenExclusion(time.Hour); isProven != test.isProven {
				t.Errorf("HasProvenExclusion is %v; expected %v", isProven, test.isProven)
			}
			if address := refusing.FindRejectedAbandonedDevice(time.Hour); address.IsValid() != test.isCallerReported {
				t.Errorf("the reported caller is %v; expected one: %v", address, test.isCallerReported)
			}
			if count := refusing.transport.GetCounters().Sessions + refused.transport.GetCounters().Sessions; count != 0 {
				t.Errorf("the devices hold %d sessions; expected 0", count)
			}
		})
	}
}

func TestRevokedDeviceProvesAnExclusionOnlyWithALaterCertificate(t *testing.T) {
	const commandGeneration = 50
	for generation, expected := range map[uint32]bool{commandGeneration - 1: false, commandGeneration: false, commandGeneration + 1: true} {
		administrator := identity.NewAdministrator()
		invite := administrator.IssueInvite(identity.FirstGeneration)
		refusing, refused := startEndpoint(t, identity.NewDevice(invite), 1), startEndpoint(t, identity.NewDevice(invite), 1)
		refusing.transport.SetCertificate(administrator.IssueInvite(generation).CertifyKey(refusing.device.Key))
		refusing.setView(branchHistory, makeRevocation(refused.device.ID), refusing)
		refusing.SetHasMajority(true)
		policy := makeRevocation(refusing.device.ID)
		policy.CommandGeneration = commandGeneration
		refused.setView(trunkHistory, policy)
		awaitRejection(t, refusing, refused)
		if isProven := refused.HasProvenExclusion(time.Hour); isProven != expected {
			t.Errorf("with a certificate of generation %d, HasProvenExclusion is %v; expected %v", generation, isProven, expected)
		}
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
		refusing.setHistory(test.history)
		refusing.SetHasMajority(test.hasMajority)
		awaitRejection(t, refusing, refused)
		if isRecent := refused.HasRecentExclusion(time.Hour); isRecent != test.isRecent {
			t.Errorf("%s: HasRecentExclusion is %v; expected %v", name, isRecent, test.isRecent)
		}
	}
}

func TestProvenExclusionEndsWithAdmissionOrRevocation(t *testing.T) {
	for name, endExclusion := range map[string]func(refusing, refused *endpoint){
		"admission": func(refusing, refused *endpoint) {
			refusing.setView(branchHistory, model.Policy{}, refusing)
			if err := refusing.sendText(t, refused, "admitted"); err != nil {
				t.Fatal(err)
			}
		},
		"revocation": func(refusing, refused *endpoint) { refused.setView(trunkHistory, makeRevocation(refusing.device.ID)) },
	} {
		refusing, refused := startRefusedPair(t)
		awaitRejection(t, refusing, refused)
		if !refused.HasProvenExclusion(time.Hour) || refused.HasProvenExclusion(0) {
			t.Fatal("HasProvenExclusion ignores the rejection or maxAge")
		}
		endExclusion(refusing, refused)
		if refused.HasProvenExclusion(time.Hour) {
			t.Errorf("the exclusion outlasts the %s", name)
		}
	}
}
