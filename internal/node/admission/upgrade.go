package admission

import (
	"errors"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

// IncompatibleDevice is a running device of the mesh whose release cannot exchange messages with this one.
type IncompatibleDevice struct {
	Device  model.DeviceID
	Address netip.AddrPort
	// IsNewer means that this device needs the upgrade, and not that one.
	IsNewer bool
}

// ListIncompatibleDevices returns the devices with which a handshake has failed within maxAge for their wire version,
// or because one of the two lacks the other's active feature level. Revoked devices are omitted.
func (g *Gate) ListIncompatibleDevices(maxAge time.Duration) (devices []IncompatibleDevice) {
	policy := &g.view.Load().Policy
	addDevice := func(refusal *transport.Refusal, isNewer bool) {
		if !policy.IsRevoked(refusal.Device) {
			devices = append(devices, IncompatibleDevice{refusal.Device, refusal.Address, isNewer})
		}
	}
	for _, refusal := range g.transport.ListRefusedDevices(maxAge) {
		if errors.Is(refusal.Reason, transport.ErrWireVersion) || errors.Is(refusal.Reason, transport.ErrFeatureLevel) {
			addDevice(&refusal, refusal.WireVersion > transport.WireVersion)
		}
	}
	for _, exclusion := range g.transport.ListExclusions(maxAge) {
		if errors.Is(exclusion.Reason, transport.ErrFeatureLevel) {
			addDevice(&exclusion, true)
		}
	}
	return devices
}
