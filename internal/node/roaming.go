package node

import (
	"net/netip"
	"slices"
	"time"
)

// addressCheckInterval is the least time between two looks at the network interfaces.
const addressCheckInterval = 2 * time.Second

// followAddressChange advertises a new address once the detected one has left this machine.
// It needs no timer of its own, because the core has a step in every heartbeat interval.
func (d *driver) followAddressChange(now time.Duration) {
	bound := d.transport.LocalAddress()
	if now < d.nextAddressCheck || d.node.config.AdvertiseAddress != "" || !bound.Addr().IsUnspecified() {
		return
	}
	d.nextAddressCheck = noDeadline // until this check has finished
	current, _ := netip.ParseAddrPort(d.getAddress())
	go func() {
		chosen := current
		if current.Addr().IsLoopback() || !slices.Contains(listInterfaceAddresses(), current.Addr()) {
			chosen = chooseAdvertisedAddress(bound, d.node.config.Peers)
		}
		d.loop.post(func() {
			d.nextAddressCheck = d.getTime() + addressCheckInterval
			// Loopback means that no network is up, and the old address may return.
			if chosen != current && !chosen.Addr().IsLoopback() {
				d.node.logger.Info("the network address changed", "previous", current, "address", chosen)
				d.address.Store(new(chosen.String()))
				d.core.SetAddress(chosen.String())
			}
		})
	}()
}

func (d *driver) getAddress() string { return *d.address.Load() }
