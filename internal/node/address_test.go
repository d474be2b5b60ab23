package node

import (
	"net/netip"
	"strings"
	"testing"
)

// parseInterfaces reads addresses that are separated by spaces, and interfaces by "|".
func parseInterfaces(text string) (assigned []interfaceAddress) {
	for index, addresses := range strings.Split(text, "|") {
		for address := range strings.FieldsSeq(addresses) {
			assigned = append(assigned, interfaceAddress{ip: netip.MustParseAddr(address), interfaceIndex: index})
		}
	}
	return assigned
}

func TestChooseInterfaceAddress(t *testing.T) {
	for expected, assigned := range map[string]string{
		"192.168.1.5": "127.0.0.1 fe80::1 fd00::5 169.254.0.9 192.168.1.5 172.17.0.1",
		"fd00::5":     "127.0.0.1 169.254.0.9 fd00::5",
		"169.254.0.9": "::1 fe80::1 169.254.0.9",
		"fe80::1":     "127.0.0.1 fe80::1",
		"127.0.0.1":   "::1",
	} {
		if chosen := chooseInterfaceAddress(parseInterfaces(assigned)); chosen.String() != expected {
			t.Errorf("chose %s from %s; expected %s", chosen, assigned, expected)
		}
	}
}

func TestChooseAddressFollowsEvidence(t *testing.T) {
	const twoNetworks = "127.0.0.1 | 192.168.4.1 fe80::4 | 10.0.0.1 fe80::1"
	for _, test := range []struct{ name, current, reached, assigned, expected string }{
		{"no evidence", "10.0.0.1", "", twoNetworks, "10.0.0.1"},
		{"a wrong guess", "192.168.4.1", "10.0.0.1", twoNetworks, "10.0.0.1"},
		{"a narrow lead", "192.168.4.1", "10.0.0.1 10.0.0.1 192.168.4.1", twoNetworks, "192.168.4.1"},
		{"a clear lead", "192.168.4.1", "10.0.0.1 10.0.0.1 192.168.4.1 10.0.0.1", twoNetworks, "10.0.0.1"},
		{"peers on this machine", "10.0.0.1", "127.0.0.1", twoNetworks, "10.0.0.1"},
		{"an address that is gone", "10.0.0.9", "10.0.0.9 10.0.0.9 10.0.0.1", twoNetworks, "10.0.0.1"},
		{"gone without evidence", "10.0.0.9", "10.0.0.9", twoNetworks, "192.168.4.1"},
		{"a late DHCP lease", "fe80::1", "fe80::1", twoNetworks, "10.0.0.1"},
		{"a lease on another interface", "fe80::4", "", "fe80::4 | 10.0.0.1", "10.0.0.1"},
		{"a link-local network beside a hotspot", "192.168.4.1", "fe80::1", "192.168.4.1 | fe80::1", "fe80::1"},
		{"the same, later", "fe80::1", "fe80::1", "192.168.4.1 | fe80::1", "fe80::1"},
		{"a denied interface list", "127.0.0.1", "10.0.0.1", "", "10.0.0.1"},
	} {
		var reached []netip.Addr
		for _, address := range parseInterfaces(test.reached) {
			reached = append(reached, address.ip)
		}
		if chosen := chooseAddress(netip.MustParseAddr(test.current), reached, nil, parseInterfaces(test.assigned)); chosen.String() != test.expected {
			t.Errorf("%s: chose %s; expected %s", test.name, chosen, test.expected)
		}
	}
}
