package admission

import (
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/transport"
)

// isFromAttachedDevice reports whether the other device of refusal has no history, whatever its statement says of one.
func isFromAttachedDevice(refusal *transport.Refusal) bool {
	return decodeStatement(refusal.Statement).isAttached || hasOnlyGuestCertificate(refusal.Credentials)
}

// HasRecentExclusion reports whether a peer's policy has rejected this device within maxAge, and has not admitted it
// since. A peer that has no majority, and whose view leads to the installed one, is only outdated and does not count.
func (g *Gate) HasRecentExclusion(maxAge time.Duration) bool {
	history := &g.view.Load().History
	return slices.ContainsFunc(g.transport.ListExclusions(maxAge), func(exclusion transport.Refusal) bool {
		claim := decodeStatement(exclusion.Statement)
		return !isFromAttachedDevice(&exclusion) && (claim.hasMajority || !claim.isWithin(history))
	})
}

// HasProvenExclusion reports whether such a peer belongs to another history with a majority.
// It counts only if the installed policy admits it, or if the administrator has certified it after the last command
// that this history knows. So a stolen device cannot stop the mesh, and of two sides that exclude each other one stops.
func (g *Gate) HasProvenExclusion(maxAge time.Duration) bool {
	view := g.view.Load()
	history := &view.History
	return history.Epoch != 0 && slices.ContainsFunc(g.transport.ListExclusions(maxAge), func(exclusion transport.Refusal) bool {
		claim := decodeStatement(exclusion.Statement)
		isTrusted := !g.IsGuest(exclusion.Credentials) || exclusion.Generation > identity.GetLatestGeneration(&view.Policy)
		return claim.hasMajority && claim.isOutside(history) && isTrusted
	})
}

// FindRejectedAbandonedDevice returns the address of an abandoned device, or one of another
// history, that the policy has rejected within maxAge and still rejects, or the zero value.
func (g *Gate) FindRejectedAbandonedDevice(maxAge time.Duration) netip.AddrPort {
	view := g.view.Load()
	for _, refusal := range g.transport.ListRefusedDevices(maxAge) {
		claim := decodeStatement(refusal.Statement)
		isSeparated := view.Policy.IsAbandoned(refusal.Device) || g.hasMajority.Load() && claim.isOutside(&view.History)
		if isSeparated && !isFromAttachedDevice(&refusal) && transport.IsExclusion(refusal.Reason) && g.CheckAdmission(refusal.Credentials) != nil {
			return refusal.Address
		}
	}
	return netip.AddrPort{}
}
