package machine

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// SendBulk is Send for a bulk message, which has the priority of quorum traffic if isExpedited.
func (e *Env) SendBulk(to *model.Peer, message wire.Message, isExpedited bool) {
	e.sendEnvelope(to, wire.Envelope{Message: message, IsExpedited: isExpedited})
}
