package admission

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const testTimeout = 20 * time.Second

// endpoint is a gate and its transport on loopback.
type endpoint struct {
	*Gate
	member     *model.Member
	messages   chan string
	rejections chan error
}

func newInvite() *identity.Invite {
	return identity.NewAdministrator().IssueInvite(identity.FirstGeneration)
}

func startEndpoint(t *testing.T, device *identity.Device, maxLevel model.FeatureLevel) *endpoint {
	t.Helper()
	e := &endpoint{messages: make(chan string, 64), rejections: make(chan error, 64)}
	config := transport.Config{
		Device: device, Incarnation: identity.NewIncarnation(), ListenAddress: "127.0.0.1:0",
		OnRejected: func(_ netip.AddrPort, reason error) { e.rejections <- reason },
	}
	var err error
	if e.Gate, _, err = Listen(config, maxLevel); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { e.transport.Close() })
	peer := model.Peer{Device: device.ID, Key: device.Key, Incarnation: config.Incarnation, Address: e.transport.LocalAddress().String()}
	e.member = &model.Member{Peer: peer, MaxFeatureLevel: maxLevel}
	e.transport.SetHandler(transport.Control, func(messages []transport.Message) {
		for _, message := range messages {
			e.messages <- string(message.Payload)
		}
	})
	return e
}

func (e *endpoint) setView(history model.History, policy model.Policy, members ...*endpoint) {
	view := &View{History: history, Policy: policy}
	for _, member := range members {
		view.Members = append(view.Members, member.member)
	}
	slices.SortFunc(view.Members, func(left, right *model.Member) int { return left.Device.Compare(right.Device) })
	e.InstallView(view)
}

// sendText returns nil once text has arrived, or the reason of the rejection.
func (e *endpoint) sendText(t *testing.T, to *endpoint, text string) error {
	t.Helper()
	e.transport.Send(&to.member.Peer, transport.Control, []byte(text))
	e.transport.Flush()
	select {
	case received := <-to.messages:
		if received != text {
			t.Fatalf("received %q; expected %q", received, text)
		}
		return nil
	case reason := <-e.rejections:
		return reason
	case <-time.After(testTimeout):
		t.Fatalf("%q has neither arrived nor been rejected", text)
		return nil
	}
}

func makeRevocation(device model.DeviceID) model.Policy {
	return model.Policy{RevokedKeys: []model.KeyFingerprint{device.GetKeyFingerprint()}}
}

func TestPolicyDecidesAboutAJoiner(t *testing.T) {
	administrator := identity.NewAdministrator()
	device := identity.NewDevice(administrator.IssueInvite(1))
	copied, renamed := device.WithNewInstance(), device.WithNewInstance()
	renamed.RetainedInstance = device.Instance
	retainedKey := model.Policy{InviteGeneration: 2, RetainedKeys: []model.PublicKey{device.Key}}
	retainedID := retainedKey
	retainedID.RetainedDevices = []model.DeviceID{device.ID}
	for name, test := range map[string]struct {
		device   *identity.Device
		maxLevel model.FeatureLevel
		policy   model.Policy
		expected error
	}{
		"replaced invite":        {device, 1, model.Policy{InviteGeneration: 2}, identity.ErrInviteReplaced},
		"new invite":             {device.WithInvite(administrator.IssueInvite(2)), 1, model.Policy{InviteGeneration: 2}, nil},
		"retained key":           {device, 1, retainedKey, nil},
		"retained ID":            {device, 1, retainedID, nil},
		"copy of a retained ID":  {copied, 1, retainedID, identity.ErrInviteReplaced},
		"earlier ID is retained": {renamed, 1, retainedID, nil},
		"copy of a revoked key":  {copied, 1, makeRevocation(device.ID), identity.ErrKeyRevoked},
		"below the level":        {device, 1, model.Policy{FeatureLevel: 2}, transport.ErrFeatureLevel},
		"at the level":           {device, 2, model.Policy{FeatureLevel: 2}, nil},
		"above the level":        {device, 3, model.Policy{FeatureLevel: 2}, nil},
	} {
		member, joiner := startEndpoint(t, identity.NewDevice(administrator.IssueInvite(2)), 2), startEndpoint(t, test.device, test.maxLevel)
		member.setView(model.History{Epoch: 1}, test.policy, member)
		if err := joiner.sendText(t, member, "join"); !errors.Is(err, test.expected) {
			t.Errorf("%s: the result is %v; expected %v", name, err, test.expected)
		}
		needsUpgrade := errors.Is(test.expected, transport.ErrFeatureLevel)
		older, newer := member.ListIncompatibleDevices(time.Hour), joiner.ListIncompatibleDevices(time.Hour)
		if needsUpgrade != (len(older) == 1 && !older[0].IsNewer) || needsUpgrade != (len(newer) == 1 && newer[0].IsNewer) {
			t.Errorf("%s: the member lists %+v, and the joiner %+v; expected the joiner to need an upgrade: %t", name, older, newer, needsUpgrade)
		}
		if member.FindRejectedAbandonedDevice(time.Hour).IsValid() || joiner.HasProvenExclusion(time.Hour) {
			t.Errorf("%s: a joiner without a view counts as a fork", name)
		}
	}
}

func TestNewPolicyEndsSessionsAtOnce(t *testing.T) {
	invite := newInvite()
	device := identity.NewDevice(invite)
	for expected, policy := range map[error]model.Policy{identity.ErrKeyRevoked: makeRevocation(device.ID), transport.ErrFeatureLevel: {FeatureLevel: 2}} {
		a, b := startEndpoint(t, device, 1), startEndpoint(t, identity.NewDevice(invite), 2)
		a.setView(model.History{Epoch: 1}, model.Policy{}, a, b)
		b.setView(model.History{Epoch: 1}, model.Policy{}, a, b)
		if err := a.sendText(t, b, "before"); err != nil {
			t.Fatal(err)
		}
		b.setView(model.History{Epoch: 2}, policy, a, b) // The view still lists the device.
		if err := a.sendText(t, b, "after"); !errors.Is(err, expected) {
			t.Errorf("the result is %v; expected %v", err, expected)
		}
	}
}

func TestStatementOfALaterReleaseDecodes(t *testing.T) {
	sent := statement{maxFeatureLevel: 2, epoch: 400, branchHash: 1 << 55, hasMajority: true, retainedInstance: 1 << 63}
	if decoded := decodeStatement(sent.encode() + "appended"); decoded != sent {
		t.Errorf("decoded %+v; expected %+v", decoded, sent)
	}
}

func TestGuestsAreAdmittedByTheirInviteOrARenewal(t *testing.T) {
	key := model.PublicKey{1}
	policy := model.Policy{InviteGeneration: 5, RenewalSecret: identity.NewRenewalSecret()}
	renewed := (&statement{isAttached: true, renewalToken: identity.IssueRenewalToken(&policy, key)}).encode()
	member, attached := &Gate{}, &Gate{isAttached: true}
	member.view.Store(&View{Policy: policy})
	attached.view.Store(&View{Policy: policy})
	for name, test := range map[string]struct {
		credentials         transport.Credentials
		isAdmitted, isGuest bool
	}{
		"member's invite":              {transport.Credentials{Key: key, Generation: 5}, true, false},
		"certified by a guest too":     {transport.Credentials{Key: key, Generation: 5, GuestGeneration: 9}, true, false},
		"guest's invite":               {transport.Credentials{Key: key, GuestGeneration: 5}, true, true},
		"old member's, new guest's":    {transport.Credentials{Key: key, Generation: 4, GuestGeneration: 5}, true, true},
		"old guest's invite":           {transport.Credentials{Key: key, GuestGeneration: 4}, false, true},
		"old guest's invite, renewed":  {transport.Credentials{Key: key, GuestGeneration: 4, Statement: renewed}, true, true},
		"old member's invite, renewed": {transport.Credentials{Key: key, Generation: 4, Statement: renewed}, true, true},
		"the renewal of another's key": {transport.Credentials{Key: model.PublicKey{2}, Generation: 4, Statement: renewed}, false, true},
	} {
		isAdmitted, isGuest := member.CheckAdmission(test.credentials) == nil, member.IsGuest(test.credentials)
		mayBeProxy := attached.CheckAdmission(test.credentials) == nil
		if isAdmitted != test.isAdmitted || isGuest != test.isGuest || mayBeProxy == test.isGuest {
			t.Errorf("%s: isAdmitted=%t, isGuest=%t, mayBeProxy=%t; expected %t, %t, %t", name, isAdmitted, isGuest, mayBeProxy, test.isAdmitted, test.isGuest, !test.isGuest)
		}
	}
}

func TestGuestReachesOnlyTheProxyAndBlobChannels(t *testing.T) {
	administrator := identity.NewAdministrator()
	member := startEndpoint(t, identity.NewDevice(administrator.IssueInvite(1)), 1)
	guest := startEndpoint(t, identity.NewDevice(administrator.IssueGuestInvite(1)), 1)
	received := make(chan string, 8)
	channels := []transport.Channel{transport.Control, transport.Repair, transport.Proxy}
	for _, channel := range channels {
		member.transport.SetHandler(channel, func(messages []transport.Message) { received <- fmt.Sprint(channel, messages[0].IsGuest) })
	}
	// The first round completes the handshake, so the second arrives in order.
	for _, round := range [][]transport.Channel{{transport.Proxy}, channels} {
		for _, channel := range round {
			guest.transport.Send(&member.member.Peer, channel, []byte("text"))
			guest.transport.Flush()
		}
		if actual, expected := <-received, fmt.Sprint(transport.Proxy, true); actual != expected {
			t.Fatalf("the channel and IsGuest are %s; expected %s", actual, expected)
		}
	}
}
