package transport

import (
	"cepheid.example/ceres/internal/protocol/model"
)

// MaxStatementSize bounds the result of Gatekeeper.GetStatement.
const MaxStatementSize = 255

// Credentials describe a device whose key a certificate of the mesh, or the view, vouches for.
type Credentials struct {
	Device model.DeviceID
	Key    model.PublicKey
	// Generation is the highest of its certificates from members' invites, and GuestGeneration of those from guests' invites.
	// They stay apart, because whoever has an invite can certify any key. They and Statement are zero without a handshake.
	Generation, GuestGeneration uint32
	Statement                   string
}

// Gatekeeper decides which certified devices get a session. The transport calls it with its mutex held,
// so its methods must neither block nor call the transport.
type Gatekeeper interface {
	// CheckAdmission returns nil, or the reason for a refusal, which is ErrMeshFull or one for which IsExclusion is true.
	CheckAdmission(credentials Credentials) error
	// GetStatement returns what this device's handshakes tell the peer's Gatekeeper. It is not encrypted.
	GetStatement() string
}

// openGatekeeper admits every certified device.
type openGatekeeper struct{}

func (openGatekeeper) CheckAdmission(Credentials) error { return nil }

func (openGatekeeper) GetStatement() string { return "" }

// RecheckAdmissions ends the sessions of the devices that the Gatekeeper now refuses.
func (t *Transport) RecheckAdmissions() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, s := range t.sessions {
		if t.gatekeeper.CheckAdmission(s.device.getCredentials()) != nil {
			t.dropSession(s)
		}
		t.classifyDevice(s.device)
	}
}

func (d *remoteDevice) getCredentials() Credentials {
	return Credentials{Device: d.id, Key: d.key, Generation: d.generation, GuestGeneration: d.guestGeneration, Statement: d.statement}
}
