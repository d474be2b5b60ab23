package transport

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

// Both ends have one session key, so only the direction keeps their nonces apart.
func TestClonesSendInOppositeDirections(t *testing.T) {
	original := startDevice(t, newInvite())
	installView(1, original)
	clone := startEndpoint(t, original.device, "127.0.0.1:0", "")
	clone.SetMembers(1, listMembers(original))
	clone.sendText(&model.Peer{Address: original.peer.Address}, "request")
	original.expectText(t, clone, "request")
	original.sendText(&model.Peer{Address: clone.peer.Address}, "reply")
	clone.expectText(t, original, "reply")

	getDirection := func(from, to *endpoint) byte {
		from.mutex.Lock()
		defer from.mutex.Unlock()
		return from.sessions[processID{to.peer.Device, to.peer.Incarnation}].direction
	}
	if direction := getDirection(original, clone); direction == getDirection(clone, original) {
		t.Errorf("both ends send in direction %d", direction)
	}
}
