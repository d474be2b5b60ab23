package wire

import "cepheid.example/ceres/internal/protocol/model"

// ForwardingOffer lists isolated devices to which its sender forwards the requests of a catch-up (C10).
type ForwardingOffer struct{ Sources []model.Peer }

func (m *ForwardingOffer) code(c *coder) { codeList(c, &m.Sources, codePeer) }

// ForwardedMessage carries a request or reply of a catch-up from Origin to Destination, through one member.
type ForwardedMessage struct {
	Origin      model.Peer
	Destination model.DeviceID
	// Envelope is the result of AppendEnvelope with Origin as the sender.
	Envelope string
}

func (m *ForwardedMessage) code(c *coder) {
	codePeer(c, &m.Origin)
	codeDevice(c, &m.Destination)
	codeString(c, &m.Envelope)
}
