package node

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const maxAddressSize = 255

// validateAddress checks the syntax of an address that is sent to.
func validateAddress(name, address string) error {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	ip, _ := netip.ParseAddr(host)
	if err != nil || portErr != nil || port == 0 || host == "" || ip.IsUnspecified() ||
		len(address) > maxAddressSize || strings.ContainsFunc(address, unicode.IsSpace) {
		return fmt.Errorf("%s address is %q; expected HOST:PORT with a specific host and a port from 1 to 65535", name, address)
	}
	return nil
}

// interfaceAddress is an address of a running interface. It has no zone.
type interfaceAddress struct {
	ip             netip.Addr
	interfaceIndex int
	prefixLength   int
}

// listSubnets omits loopback and link-local subnets, which every device has.
func listSubnets(assigned []interfaceAddress) (subnets []netip.Prefix) {
	for _, address := range assigned {
		if address.ip.IsGlobalUnicast() {
			subnets = append(subnets, netip.PrefixFrom(address.ip, address.prefixLength))
		}
	}
	return subnets
}

// guessAddress returns the local address that routes to one of peers, or else the best one of the first interfaces.
// It resolves no host name, since an offline network may take many seconds to fail.
func guessAddress(peers []string, assigned []interfaceAddress) netip.Addr {
	for _, peer := range peers {
		destination, _ := netip.ParseAddrPort(peer)
		if source := findSourceAddress(destination); source.IsValid() && !source.IsLoopback() {
			return preferRoutable(source, assigned)
		}
	}
	return chooseInterfaceAddress(assigned)
}

// chooseAddress returns the address at which most peers have reached this device. To replace
// current it needs twice as many. Without such evidence current stays, unless it has left the machine.
func chooseAddress(current netip.Addr, reached []netip.Addr, peers []string, assigned []interfaceAddress) netip.Addr {
	// An empty list means that the system denies it, as Android does.
	isUsable := func(ip netip.Addr) bool {
		return ip.IsValid() && !ip.IsLoopback() && (len(assigned) == 0 || findAssigned(ip, assigned) >= 0)
	}
	current = preferRoutable(current, assigned)
	counts, best := map[netip.Addr]int{}, current
	for _, ip := range reached {
		ip = preferRoutable(ip, assigned)
		if isUsable(ip) {
			counts[ip]++
			if counts[ip] > counts[best] {
				best = ip
			}
		}
	}
	switch {
	case counts[best] > 2*counts[current]:
		return best
	case counts[current] > 0 || isUsable(current) && len(assigned) > 0 && !current.IsLinkLocalUnicast():
		return current
	}
	// Every running interface has a link-local address, so that one gives way to any better guess.
	if guess := guessAddress(peers, assigned); !isUsable(current) || guess.IsGlobalUnicast() {
		return guess
	}
	return current
}

func findAssigned(ip netip.Addr, assigned []interfaceAddress) int {
	return slices.IndexFunc(assigned, func(address interfaceAddress) bool { return address.ip == ip })
}

// preferRoutable replaces a link-local address by a routable one of its interface, which also serves peers on other links.
func preferRoutable(ip netip.Addr, assigned []interfaceAddress) netip.Addr {
	index := findAssigned(ip, assigned)
	if index < 0 || !ip.IsLinkLocalUnicast() {
		return ip
	}
	siblings := slices.DeleteFunc(slices.Clone(assigned), func(address interfaceAddress) bool {
		return address.interfaceIndex != assigned[index].interfaceIndex
	})
	if best := chooseInterfaceAddress(siblings); best.IsGlobalUnicast() {
		return best
	}
	return ip
}

// findSourceAddress consults the routing table; connecting a UDP socket sends nothing.
func findSourceAddress(destination netip.AddrPort) netip.Addr {
	if !destination.IsValid() {
		return netip.Addr{}
	}
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return netip.Addr{}
	}
	defer connection.Close()
	return connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap().WithZone("")
}

func listInterfaceAddresses() (addresses []interfaceAddress) {
	interfaces, _ := net.Interfaces() // An error leaves the list empty.
	for _, candidate := range interfaces {
		if candidate.Flags&net.FlagRunning == 0 {
			continue
		}
		assigned, _ := candidate.Addrs()
		for _, address := range assigned {
			// A loopback interface may have a link-local address, as on macOS.
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && (candidate.Flags&net.FlagLoopback == 0 || !prefix.Addr().IsLinkLocalUnicast()) {
				addresses = append(addresses, interfaceAddress{prefix.Addr(), candidate.Index, prefix.Bits()})
			}
		}
	}
	return addresses
}

// chooseInterfaceAddress prefers routable addresses to link-local ones, and IPv4 to IPv6.
func chooseInterfaceAddress(addresses []interfaceAddress) netip.Addr {
	for _, isSuitable := range []func(netip.Addr) bool{
		func(ip netip.Addr) bool { return ip.Is4() && ip.IsGlobalUnicast() },
		netip.Addr.IsGlobalUnicast,
		func(ip netip.Addr) bool { return ip.Is4() && ip.IsLinkLocalUnicast() },
		netip.Addr.IsLinkLocalUnicast,
	} {
		for _, address := range addresses {
			if isSuitable(address.ip) {
				return address.ip
			}
		}
	}
	return netip.AddrFrom4([4]byte{127, 0, 0, 1})
}
