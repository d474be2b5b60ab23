package membership

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// MaxRememberedPeers bounds the addresses that a device stores as contacts for its next start.
const MaxRememberedPeers = 16

// SelectRememberedPeers returns the addresses of the members that follow self in ID
// order, and whether more than a quarter of them are missing from stored.
func SelectRememberedPeers(members []*model.Member, self model.DeviceID, stored []string) (addresses []string, isStale bool) {
	selfIndex, _ := slices.BinarySearchFunc(members, self, func(member *model.Member, id model.DeviceID) int { return member.Device.Compare(id) })
	missingCount := 0
	for offset := 0; offset < len(members) && len(addresses) < MaxRememberedPeers; offset++ {
		if member := members[(selfIndex+offset)%len(members)]; member.Device != self && member.Address != "" {
			addresses = append(addresses, member.Address)
			if !slices.Contains(stored, member.Address) {
				missingCount++
			}
		}
	}
	return addresses, missingCount > len(addresses)/4
}
