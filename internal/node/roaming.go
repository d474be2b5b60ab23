package node

import (
	"net/netip"
	"time"
)

const (
	// addressCheckInterval is the least time between two looks at the network interfaces.
	addressCheckInterval = 2 * time.Second
	// evidencePeriod is how long a datagram from a peer counts in the choice of the address.
	evidencePeriod = 30 * time.Second
)

// chooseFirstAddress returns what the device advertises until a peer has reached it.
func (d *driver) chooseFirstAddress() string {
	bound, config := d.transport.LocalAddress(), &d.node.config
	ip := bound.Addr().WithZone("")
	switch {
	case config.AdvertiseAddress != "":
		return config.AdvertiseAddress
	case ip.IsUnspecified():
		ip = guessAddress(config.Peers, listInterfaceAddresses())
	}
	return netip.AddrPortFrom(ip, bound.Port()).String()
}

// followAddressChange advertises the address at which peers reach a wildcard socket. The first message starts a check at once,
// usually before the device asks to join. It needs no timer of its own, because the core has a step in every heartbeat interval.
func (d *driver) followAddressChange(now time.Duration) {
	isFirstContact := !d.hasAddressEvidence && d.nextAddressCheck != noDeadline && d.node.counters.messagesReceived.Load() > 0
	if now < d.nextAddressCheck && !isFirstContact {
		return
	}
	d.nextAddressCheck, d.hasAddressEvidence = noDeadline, d.hasAddressEvidence || isFirstContact // until this check has finished
	bound := d.transport.LocalAddress()
	if d.node.config.AdvertiseAddress != "" || !bound.Addr().IsUnspecified() {
		return
	}
	current, _ := netip.ParseAddrPort(d.getAddress())
	go func() {
		assigned := listInterfaceAddresses()
		d.transport.SetSubnets(listSubnets(assigned))
		ip := chooseAddress(current.Addr(), d.listReachedAddresses(), d.node.config.Peers, assigned)
		d.loop.post(func() {
			d.nextAddressCheck = d.getTime() + addressCheckInterval
			// Loopback means that no network is up, and the old address may return.
			if chosen := netip.AddrPortFrom(ip, bound.Port()); chosen != current && !ip.IsLoopback() {
				d.node.logger.Info("the network address changed", "previous", current, "address", chosen)
				d.setAddress(chosen.String())
				d.core.SetAddress(chosen.String())
			}
		})
	}()
}

// listReachedAddresses returns, for some peers that were heard recently, the local address that each sent to.
func (d *driver) listReachedAddresses() (addresses []netip.Addr) {
	for _, path := range d.transport.ListPaths(evidencePeriod, maxPathCount) {
		if !path.IsHeard || path.IsRelayed {
			continue
		}
		ip := path.LocalAddress
		if !ip.IsValid() {
			// The peer answers to the source address of this device's datagrams.
			remote, _ := netip.ParseAddrPort(path.Peer.Address)
			ip = findSourceAddress(remote)
		}
		addresses = append(addresses, ip)
	}
	return addresses
}

// adoptDetectedSite runs as a step. No site is detected before the core has sent a message.
func (d *driver) adoptDetectedSite() {
	if d.core != nil {
		d.core.SetSite(d.transport.GetDetectedSite())
	}
}

func (d *driver) setAddress(address string) {
	d.address.Store(&address)
	d.transport.SetLocation(address, d.node.config.hashSite())
}

func (d *driver) getAddress() string { return *d.address.Load() }
