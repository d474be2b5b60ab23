package datadir

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
)

// maxHardwareIDs bounds the network adapters that a record remembers.
const maxHardwareIDs = 16

// listHardwareIDs returns a hash of each factory address of a network adapter. No copy of a disk has those.
// Randomized and virtual addresses have the locally administered bit, and Android hides them all.
func listHardwareIDs() (ids []string) {
	adapters, _ := net.Interfaces() // Without any, the machine counts as unchanged.
	for _, adapter := range adapters {
		if address := adapter.HardwareAddr; len(address) == 6 && address[0]&2 == 0 && !bytes.Equal(address, make([]byte, 6)) {
			ids = append(ids, fmt.Sprintf("%.8x", sha256.Sum256(address)))
		}
	}
	return ids
}

// mergeHardwareIDs returns the IDs to record, and whether current shows another machine than recorded: none that they share.
func mergeHardwareIDs(recorded, current []string) (merged []string, isOtherMachine bool) {
	added := slices.DeleteFunc(slices.Clone(current), func(id string) bool { return slices.Contains(recorded, id) })
	if len(recorded) > 0 && len(current) > 0 && len(added) == len(current) {
		return current, true
	}
	merged = slices.Concat(recorded, added)
	return merged[:min(len(merged), maxHardwareIDs)], false
}
