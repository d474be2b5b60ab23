package node

import (
	"net/netip"
	"slices"
	"testing"
)

func TestPeersFileDetectsEveryFlippedBit(t *testing.T) {
	addresses := []string{"127.0.0.1:7420", "[::1]:7421", "localhost:7422"}
	content := encodePeers(addresses)
	if decoded, err := decodePeers(content); err != nil || !slices.Equal(decoded, addresses) {
		t.Fatalf("decodePeers = %v, %v", decoded, err)
	}
	for bit := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		if decoded, err := decodePeers(damaged); err == nil {
			t.Errorf("with bit %d flipped the file decodes as %v", bit, decoded)
		}
	}
}

func FuzzDecodePeers(f *testing.F) {
	f.Add(encodePeers(nil))
	f.Add(encodePeers([]string{"127.0.0.1:7420", "[::1]:7421"}))
	f.Fuzz(func(t *testing.T, content []byte) {
		addresses, err := decodePeers(content)
		if again, againErr := decodePeers(encodePeers(addresses)); err == nil && (againErr != nil || !slices.Equal(again, addresses)) {
			t.Errorf("%q encodes and decodes as %q, %v", addresses, again, againErr)
		}
	})
}

func TestChooseInterfaceAddress(t *testing.T) {
	for expected, texts := range map[string][]string{
		"192.168.1.5": {"127.0.0.1", "fe80::1", "fd00::5", "169.254.0.9", "192.168.1.5", "172.17.0.1"},
		"fd00::5":     {"127.0.0.1", "169.254.0.9", "fd00::5"},
		"169.254.0.9": {"::1", "fe80::1", "169.254.0.9"},
		"127.0.0.1":   {"fe80::1"},
	} {
		var addresses []netip.Addr
		for _, text := range texts {
			addresses = append(addresses, netip.MustParseAddr(text))
		}
		if chosen := chooseInterfaceAddress(addresses); chosen.String() != expected {
			t.Errorf("chose %s from %v; expected %s", chosen, texts, expected)
		}
	}
}
