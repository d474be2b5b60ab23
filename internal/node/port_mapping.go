package node

import (
	"context"
	"encoding/binary"

	"cepheid.example/ceres/internal/node/portmap"
)

// The suggested external ports lie above the registered ones, and a device always suggests the same.
const firstMappedPort, mappedPortCount = 49152, 16384

// updatePortMapping keeps a port mapped on the router while this device is a gateway behind a NAT. It runs in a step.
func (d *driver) updatePortMapping() {
	switch isNeeded := !d.node.config.DisablePortMapping && d.transport.NeedsPortMapping(); {
	case isNeeded && d.paths.endPortMapping == nil:
		ctx, cancel := context.WithCancel(d.context)
		d.paths.endPortMapping = cancel
		config := portmap.Config{
			Port: d.transport.LocalAddress().Port(), SuggestedPort: firstMappedPort + binary.BigEndian.Uint16(d.device.ID[2:])%mappedPortCount,
			OnChange: d.transport.SetMappedAddress, Logger: d.node.logger, DisableMulticast: d.node.config.DisableDiscovery,
		}
		d.goroutines.Go(func() { portmap.Run(ctx, config) })
	case !isNeeded && d.paths.endPortMapping != nil:
		d.paths.endPortMapping()
		d.paths.endPortMapping = nil
	}
}
