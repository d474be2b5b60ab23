package node

import (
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
