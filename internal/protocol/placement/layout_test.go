package placement

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestOneJoinerOfEachNewNetworkHasShortPrefix(t *testing.T) {
	const networkPrefixLength = 8*len(locality{}) - 16
	var devices []*model.Member
	for number := range 40 {
		device := makeMember(number, 1)
		device.Address = fmt.Sprintf("10.%d.0.%d:7400", number/10, number%10)
		devices = append(devices, device)
	}
	view := BuildView(MakeFirstSnapshot(*devices[0], 7), 1)
	lengths := view.GetLayout(64).ComputePrefixLengths(view, devices[1:])
	for number := 1; number < len(devices); number++ {
		if length, isFirst := lengths[devices[number].Device], number%10 == 0; length < networkPrefixLength != isFirst {
			t.Errorf("%s has the prefix length %d; expected less than %d only for the first joiner of a new network", devices[number].Address, length, networkPrefixLength)
		}
	}
}
