// Package admission decides which certified devices may exchange messages with this one, and interprets refusals.
//
// Its Gate is the transport's Gatekeeper. It applies the installed view's policy: revoked keys, the invite generation
// and the feature level. Every handshake carries a statement of the sender's highest feature level and of its history.
// So two histories that exchange no message, because the policy of one excludes the devices of the other, still detect
// their fork (V7).
package admission

import (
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
	var err error
	g.transport, err = transport.Listen(config)
	return g, g.transport, err
}

// InstallView passes the members to the transport. Devices that the policy excludes are cut off before it returns.
// Calls must not overlap.
func (g *Gate) InstallView(view *View) {
	previous, policy := &g.view.Swap(view).Policy, &view.Policy
	g.transport.SetMembers(view.History.Epoch, view.Members)
	// The retained keys and devices change only together with InviteGeneration.
	if policy.InviteGeneration != previous.InviteGeneration || !slices.Equal(policy.RevokedKeys, previous.RevokedKeys) ||
		policy.GetFeatureLevel() != previous.GetFeatureLevel() {
		g.transport.RecheckAdmissions()
	}
}

// SetHasMajority sets whether the installed view can commit. Only then do the rejections of this device stop others.
func (g *Gate) SetHasMajority(hasMajority bool) { g.hasMajority.Store(hasMajority) }

// CheckAdmission implements transport.Gatekeeper. The invite generation does not apply to a present member.
func (g *Gate) CheckAdmission(credentials transport.Credentials) error {
	view, claim := g.view.Load(), decodeStatement(credentials.Statement)
	policy, member := &view.Policy, view.findMember(credentials.Device)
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
	case credentials.Generation < policy.InviteGeneration && policy.RetainedDevices != nil &&
		!view.isRetained(credentials.Device) && !view.isRetained(claim.getRetainedID(credentials.Key)):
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
