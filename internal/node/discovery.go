package node

import (
	"time"

	"cepheid.example/ceres/internal/node/discovery"
	"cepheid.example/ceres/internal/protocol/model"
)

// discoveryUpdateInterval is the least time between two looks at the core's status.
const discoveryUpdateInterval = 500 * time.Millisecond

// startDiscovery logs a failure and goes on, because --peer and remembered peers still work.
func (d *driver) startDiscovery() {
	if d.node.config.DisableDiscovery {
		return
	}
	service, err := discovery.Start(discovery.Config{
		Mesh: d.device.Authority.MeshID(), Device: d.device.ID, ListenAddress: d.transport.LocalAddress(), Logger: d.node.logger,
		OnFound: func(contact model.Peer) {
			// Posting may run a step, which calls the service.
			go d.loop.tryPost(event{size: len(contact.Address), run: func() { d.core.AddContact(contact) }})
		},
	})
	if err != nil {
		d.node.logger.Warn("local discovery is unavailable; use --peer", "error", err)
		return
	}
	d.closers = append(d.closers, service.Close)
	d.loop.post(func() { d.discovery = service })
}

// updateDiscovery needs no timer of its own, because the core has a step in every heartbeat interval.
func (d *driver) updateDiscovery(now time.Duration) {
	if d.discovery == nil || now < d.nextDiscoveryUpdate {
		return
	}
	d.nextDiscoveryUpdate = now + discoveryUpdateInterval
	switch {
	case d.view.Load() == nil:
		d.discovery.SetState(discovery.Joining)
	case d.core.GetStatus().HasMajority:
		d.discovery.SetState(discovery.Connected)
	default:
		d.discovery.SetState(discovery.Searching)
	}
}
