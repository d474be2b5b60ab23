// Package admission decides which certified devices may exchange messages with this one, and interprets refusals.
//
// Its Gate is the transport's Gatekeeper. It applies the installed view's policy: revoked keys, the invite generation
// and the feature level. Every handshake carries a statement of the sender's highest feature level and of its history.
// So two histories that exchange no message, because the policy of one excludes the devices of the other, still detect
// their fork (V7).
package admission

import (
	"errors"
	"slices"
	"sync/atomic"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

// View is the part of the installed view that decides about admission. It is immutable.
type View struct {
	History model.History
	Members []*model.Member // the present ones, sorted by device
	Policy  model.Policy
}

// Gate applies the admission policy of one device. It is safe for concurrent use.
type Gate struct {
	device          *identity.Device
	maxFeatureLevel model.FeatureLevel
	isAttached      bool
	transport       *transport.Transport
	view            atomic.Pointer[View]
	hasMajority     atomic.Bool
	maxMemberCount  atomic.Int64 // 0 is no limit
	mayAttach       atomic.Bool
	renewalToken    atomic.Pointer[string]
}

// Listen starts a transport with a new Gate as config.Gatekeeper. Until InstallView, it admits every certified device.
func Listen(config transport.Config, maxFeatureLevel model.FeatureLevel) (*Gate, *transport.Transport, error) {
	return (&Gate{device: config.Device, maxFeatureLevel: maxFeatureLevel}).listen(config)
}

// ListenAttached is Listen for an attached device, whose views have only a policy.
func ListenAttached(config transport.Config, maxFeatureLevel model.FeatureLevel) (*Gate, *transport.Transport, error) {
	return (&Gate{device: config.Device, maxFeatureLevel: maxFeatureLevel, isAttached: true}).listen(config)
}

func (g *Gate) listen(config transport.Config) (*Gate, *transport.Transport, error) {
	g.view.Store(&View{})
	config.Gatekeeper, config.IsAttached = g, func(encoded string) bool { return decodeStatement(encoded).isAttached }
	config.IsGuest = g.IsGuest
	g.renewalToken.Store(new(""))
	var err error
	g.transport, err = transport.Listen(config)
	return g, g.transport, err
}

// InstallView passes the members to the transport. Devices that the policy excludes are cut off before it returns.
// Calls must not overlap.
func (g *Gate) InstallView(view *View) {
	previous, policy := &g.view.Swap(view).Policy, &view.Policy
	g.transport.SetMembers(view.History.Epoch, view.Members)
	// The retained keys and devices, and a renewal secret that is set, change only together with InviteGeneration.
	if policy.InviteGeneration != previous.InviteGeneration || !slices.Equal(policy.RevokedKeys, previous.RevokedKeys) ||
		policy.GetFeatureLevel() != previous.GetFeatureLevel() {
		g.transport.RecheckAdmissions()
	}
}

// SetHasMajority sets whether the installed view can commit. Only then do the rejections of this device stop others.
func (g *Gate) SetHasMajority(hasMajority bool) { g.hasMajority.Store(hasMajority) }

// HasMajority returns the value of SetHasMajority.
func (g *Gate) HasMajority() bool { return g.hasMajority.Load() }

// SetMemberLimit makes this device refuse a joiner that may attach instead, while the view has maxMemberCount present members.
// With mayAttach it is such a joiner itself, until its first view. It must precede the first handshake.
func (g *Gate) SetMemberLimit(maxMemberCount int, mayAttach bool) {
	g.maxMemberCount.Store(int64(maxMemberCount))
	g.mayAttach.Store(mayAttach)
}

// SetRenewalToken sets the result of identity.IssueRenewalToken that this attached device shows in its handshakes.
func (g *Gate) SetRenewalToken(token string) { g.renewalToken.Store(&token) }

// CheckAdmission implements transport.Gatekeeper. An attached device admits no guest, which could otherwise become its proxy.
func (g *Gate) CheckAdmission(credentials transport.Credentials) error {
	view := g.view.Load()
	err := view.checkMemberRights(credentials)
	if limit := g.maxMemberCount.Load(); err == nil && limit > 0 && int64(len(view.Members)) >= limit &&
		decodeStatement(credentials.Statement).mayAttach && view.findMember(credentials.Device) == nil {
		return transport.ErrMeshFull
	}
	if g.isAttached || !errors.Is(err, identity.ErrInviteReplaced) {
		return err
	}
	hasCurrentInvite := credentials.GuestGeneration >= max(view.Policy.InviteGeneration, identity.FirstGeneration)
	if hasCurrentInvite || identity.IsRenewed(&view.Policy, credentials.Key, decodeStatement(credentials.Statement).renewalToken) {
		return nil
	}
	return err
}

// IsGuest reports whether a device lacks a member's rights.
func (g *Gate) IsGuest(credentials transport.Credentials) bool {
	return g.view.Load().checkMemberRights(credentials) != nil
}

// hasOnlyGuestCertificate is false for a device that only the view has vouched for.
func hasOnlyGuestCertificate(credentials transport.Credentials) bool {
	return credentials.Generation == 0 && credentials.GuestGeneration != 0
}

// checkMemberRights returns ErrInviteReplaced if only a valid invite of members is missing. A present member needs none.
func (v *View) checkMemberRights(credentials transport.Credentials) error {
	claim := decodeStatement(credentials.Statement)
	policy, member := &v.Policy, v.findMember(credentials.Device)
	if member != nil && credentials.Statement == "" {
		claim.maxFeatureLevel = member.MaxFeatureLevel
	}
	switch {
	case policy.IsRevoked(credentials.Device):
		return identity.ErrKeyRevoked
	case max(claim.maxFeatureLevel, model.FirstFeatureLevel) < policy.GetFeatureLevel():
		return transport.ErrFeatureLevel
	case member != nil:
		return nil
	case hasOnlyGuestCertificate(credentials), credentials.Generation < policy.InviteGeneration && policy.RetainedDevices != nil &&
		!v.isRetained(credentials.Device) && !v.isRetained(claim.getRetainedID(credentials.Key)):
		return identity.ErrInviteReplaced
	}
	return identity.CheckGeneration(credentials.Key, credentials.Generation, policy)
}

// IsRetained reports whether this device's ID was a member at the last replacement of the invite.
func (g *Gate) IsRetained() bool { return g.view.Load().isRetained(g.device.ID) }

func (v *View) isRetained(device model.DeviceID) bool {
	_, isFound := slices.BinarySearchFunc(v.Policy.RetainedDevices, device, model.DeviceID.Compare)
	return isFound
}

func (v *View) findMember(device model.DeviceID) *model.Member {
	return model.FindMember(v.Members, device)
}
