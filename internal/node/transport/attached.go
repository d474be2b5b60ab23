package transport

import (
	"time"

	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/model"
)

// classifyDevice applies Config.IsGuest and Config.IsAttached.
func (t *Transport) classifyDevice(device *remoteDevice) {
	device.isGuest = t.isGuest != nil && t.isGuest(device.getCredentials())
	device.isAttached = device.isGuest || t.isAttachedStatement != nil && t.isAttachedStatement(device.statement)
}

// isRouted reports whether neither end of s, which may be nil, is known to be an attached device; see Config.IsAttached.
func (t *Transport) isRouted(s *session) bool {
	return !t.isAttached && (s == nil || !s.device.isAttached)
}

// selectPath returns the router's choice for a message to a peer, whose session s may be nil.
func (t *Transport) selectPath(to *model.Peer, s *session, now time.Duration) routing.Choice {
	if !t.isRouted(s) {
		return routing.Choice{}
	}
	return t.router.SelectPath(to, now)
}

// IsGuest reports the result of Config.IsGuest for a device. It is true for one without a session, whose rights are unknown.
func (t *Transport) IsGuest(id model.DeviceID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	device := t.devices[id]
	return device == nil || device.isGuest
}

// ConfirmNeighbor tells the system that the direct path to a peer works in both directions, and sends nothing.
// Otherwise an ARP probe follows each sparse datagram by 5 s, and wakes the radio a second time.
func (t *Transport) ConfirmNeighbor(peer *model.Peer) {
	var path route
	t.mutex.Lock()
	if s := t.sessions[processID{peer.Device, peer.Incarnation}]; s != nil && !s.isRelayed {
		path = s.getDirectRoute()
	}
	t.mutex.Unlock()
	if path.remote.IsValid() && path.carrier != carrierStream {
		t.socket.confirmNeighbor(path.remote)
	}
}
