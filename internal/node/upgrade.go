package node

import (
	"context"
	"fmt"
	"time"

	"cepheid.example/ceres/internal/node/admission"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/version"
)

// FindIncompatibleDevices sends helloCount hellos to each address, helloInterval apart. An answer takes two round trips.
const (
	helloCount    = 4
	helloInterval = 500 * time.Millisecond
)

// GetMaxFeatureLevel returns the highest feature level that this build supports.
func GetMaxFeatureLevel() model.FeatureLevel { return model.FeatureLevel(version.GetMaxFeatureLevel()) }

// requireFeatureLevel aborts the step, and stops the node, if this build lacks the level of the view that it installs.
// That follows a downgrade. Nothing of the step is stored.
func requireFeatureLevel(level model.FeatureLevel) {
	if level > GetMaxFeatureLevel() {
		panic(startError{fmt.Errorf("the mesh uses feature level %d, and this release supports only up to %d; upgrade this device",
			level, GetMaxFeatureLevel())})
	}
}

// FindIncompatibleDevices returns Status.IncompatibleDevices after it has contacted addresses and the device's contacts.
func (n *Node) FindIncompatibleDevices(ctx context.Context, addresses []string) ([]admission.IncompatibleDevice, error) {
	d := n.driver.Load()
	contacts, err := call(ctx, d, func(done func([]model.Peer)) { done(d.listContacts()) })
	if err != nil {
		return nil, err
	}
	for range helloCount {
		for _, contact := range contacts {
			d.transport.SendHello(contact.Address)
		}
		for _, address := range addresses {
			d.transport.SendHello(address)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(helloInterval):
		}
	}
	return d.gate.ListIncompatibleDevices(recentExclusionAge), nil
}
