package discovery

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

// linkAddress is one IPv4 address of a multicast interface.
type linkAddress struct {
	index  int
	name   string
	prefix netip.Prefix // the local address with the length of its subnet
}

func (l linkAddress) getInterface() *net.Interface {
	return &net.Interface{Index: l.index, Name: l.name}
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
		for _, address := range addresses {
			prefix, err := netip.ParsePrefix(address.String())
			if err == nil && prefix.Addr().Is4() && (host.IsUnspecified() || host == prefix.Addr()) {
				links = append(links, linkAddress{networkInterface.Index, networkInterface.Name, prefix})
			}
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
			_ = s.connection.LeaveGroup(link.getInterface(), multicastGroup) // fails for all but one address of an interface
		}
	}
	links := map[linkAddress]*schedule{}
	for _, link := range addresses {
		if links[link] = s.links[link]; links[link] != nil {
			continue
		}
		// The join fails harmlessly if an earlier address of the interface already made it.
		if err := s.connection.JoinGroup(link.getInterface(), multicastGroup); err != nil {
			s.config.Logger.Debug("joining the mDNS group failed", "interface", link.name, "error", err)
		}
		links[link] = &schedule{random: s.random}
		links[link].setState(s.state, now)
	}
	s.links = links
}
