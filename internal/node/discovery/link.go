package discovery

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

// linkAddress is one IPv4 address, or IPv6 link-local address, of a multicast interface.
type linkAddress struct {
	index  int
	name   string
	prefix netip.Prefix // the local address with the length of its subnet
	// isPassive marks an IPv6 address beside a routable IPv4 one. It only answers the queries of devices that lack IPv4.
	isPassive bool
}

func (l linkAddress) getInterface() *net.Interface {
	return &net.Interface{Index: l.index, Name: l.name}
}

// contains reports whether a datagram from source has arrived on the link.
func (l linkAddress) contains(source netip.Addr) bool {
	return l.prefix.Contains(source.WithZone("")) && (source.Is4() || source.Zone() == l.name)
}

// listLinkAddresses returns the addresses on which a socket bound to host is reachable.
func listLinkAddresses(host netip.Addr) ([]linkAddress, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	var links []linkAddress
	for _, networkInterface := range interfaces {
		const required = net.FlagUp | net.FlagRunning | net.FlagMulticast
		if networkInterface.Flags&(required|net.FlagLoopback) != required {
			continue
		}
		addresses, err := networkInterface.Addrs()
		if err != nil {
			return nil, err
		}
		var prefixes []netip.Prefix
		for _, address := range addresses {
			prefix, err := netip.ParsePrefix(address.String())
			if ip := prefix.Addr(); err == nil && (ip.Is4() || ip.IsLinkLocalUnicast() && host.Is6()) && (host.IsUnspecified() || host.WithZone("") == ip) {
				prefixes = append(prefixes, prefix)
			}
		}
		hasRoutableIPv4 := slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Addr().IsGlobalUnicast() })
		for _, prefix := range prefixes {
			links = append(links, linkAddress{networkInterface.Index, networkInterface.Name, prefix, hasRoutableIPv4 && prefix.Addr().Is6()})
		}
	}
	return links, nil
}

// refreshLinks starts a fresh schedule on each new address, and forgets those that are gone.
func (s *Service) refreshLinks(now time.Time) {
	s.refreshAt = now.Add(searchingRefreshInterval)
	if s.state == Connected {
		s.refreshAt = now.Add(connectedRefreshInterval)
	}
	addresses, err := listLinkAddresses(s.config.ListenAddress.Addr())
	if err != nil {
		s.config.Logger.Debug("listing interfaces failed", "error", err)
		return
	}
	// Linux allows a socket 20 memberships, and keeps those of deleted interfaces.
	for link := range s.links {
		if !slices.ContainsFunc(addresses, func(current linkAddress) bool { return current.index == link.index }) {
			_ = s.findSocket(link).leaveGroup(link) // fails for all but one address of an interface
		}
	}
	links := map[linkAddress]*schedule{}
	for _, link := range addresses {
		links[link] = s.links[link]
		if links[link] != nil {
			continue
		}
		// The join fails harmlessly if an earlier address of the interface already made it.
		if err := s.findSocket(link).joinGroup(link); err != nil {
			s.config.Logger.Debug("joining the mDNS group failed", "interface", link.name, "error", err)
		}
		links[link] = &schedule{random: s.random}
		links[link].setState(s.state, now)
	}
	s.links = links
}
