package machine

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// SendExtended is Send with extensions of the envelope, which a device of an earlier release ignores.
func (e *Env) SendExtended(to *model.Peer, message wire.Message, extensions model.Extensions) {
	e.sendEnvelope(to, wire.Envelope{Message: message, Extensions: extensions})
}
