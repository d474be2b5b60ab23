package node

import (
	"fmt"
	"net"
	"net/netip"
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

// chooseAdvertisedAddress returns bound, unless that is a wildcard. Then it
// prefers the local address that routes to one of peers, and next the first
// interface that is up, IPv4 before IPv6.
func chooseAdvertisedAddress(bound netip.AddrPort, peers []string) netip.AddrPort {
	if !bound.Addr().IsUnspecified() {
		return bound
	}
	for _, peer := range peers {
		if source := findSourceAddress(peer); source.IsGlobalUnicast() {
			return netip.AddrPortFrom(source, bound.Port())
		}
	}
	return netip.AddrPortFrom(chooseInterfaceAddress(listInterfaceAddresses()), bound.Port())
}

// findSourceAddress consults the routing table; connecting a UDP socket sends nothing.
func findSourceAddress(destination string) netip.Addr {
	connection, err := net.Dial("udp", destination)
	if err != nil {
		return netip.Addr{}
	}
	defer connection.Close()
	return connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

func listInterfaceAddresses() (addresses []netip.Addr) {
	interfaces, _ := net.Interfaces() // An error leaves the loopback address.
	for _, candidate := range interfaces {
		if candidate.Flags&net.FlagRunning == 0 {
			continue
		}
		assigned, _ := candidate.Addrs()
		for _, address := range assigned {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				addresses = append(addresses, prefix.Addr())
			}
		}
	}
	return addresses
}

func chooseInterfaceAddress(addresses []netip.Addr) netip.Addr {
	for _, isSuitable := range []func(netip.Addr) bool{
		func(address netip.Addr) bool { return address.Is4() && address.IsGlobalUnicast() },
		netip.Addr.IsGlobalUnicast,
		func(address netip.Addr) bool { return address.Is4() && address.IsLinkLocalUnicast() },
	} {
		for _, address := range addresses {
			if isSuitable(address) {
				return address
			}
		}
	}
	return netip.AddrFrom4([4]byte{127, 0, 0, 1})
}
