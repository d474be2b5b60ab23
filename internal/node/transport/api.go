package transport

import (
	"net/netip"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/model"
)

// Channel selects a message's handler and its priority.
type Channel uint8

// The channels. The first three are in descending order of priority.
const (
	Control Channel = iota // quorum traffic
	Repair                 // bulk protocol messages
	Blob                   // payload chunks; the sender does its own congestion control
	Proxy                  // requests of attached devices, with the priority of Control
	channelCount
)

// Size limits in bytes.
const (
	// MaxDatagramSize is the largest UDP payload. With IPv6 and UDP headers it is 1,280 bytes.
	MaxDatagramSize = 1232
	// MaxDatagramPayload is the largest message that is not fragmented.
	MaxDatagramPayload = MaxDatagramSize - LongOverhead
	// LongOverhead is what the transport adds to the first message to a peer, and to one that fills a datagram.
	LongOverhead = dataHeaderSize + frameHeaderSize + tagSize
	// ShortOverhead is what it adds to other messages, with an epoch of two bytes and a sequence number of three.
	ShortOverhead = sessionIDSize + 2 + 3 + 1 + tagSize
	// MaxRelayedPayload is the largest message that a relayed path, too, carries in one datagram.
	MaxRelayedPayload = MaxDatagramSize - 2*maxShortOverhead - routing.HeaderSize
	// MaxMessageSize is the largest message.
	MaxMessageSize = 1 << 20
)

// Message is one received message.
type Message struct {
	// From is the authenticated sender, with its source address or, if relayed, its listed one.
	// It is immutable and may be retained.
	From *model.Peer
	// Payload is valid only until the handler returns.
	Payload []byte
	// IsGuest is the result of Config.IsGuest for the sender.
	IsGuest bool
}

// Handler receives the messages of one channel that arrived together. All
// handlers run one at a time on a receive goroutine, so a handler must not block. It
// may call any method but Close, and must not retain the slice or the payloads.
type Handler func(messages []Message)

// Config holds the parameters of Listen.
type Config struct {
	Device      *identity.Device
	Incarnation model.Incarnation
	// ListenAddress is HOST:PORT. Port 0 selects a free port.
	ListenAddress string
	// Link shapes all sent traffic. The zero value shapes nothing.
	Link LinkProfile
	// Gatekeeper decides about admission. Without one, every device with a certificate of the mesh is admitted.
	Gatekeeper Gatekeeper
	// IsAttached, if set, reports whether a statement is that of an attached device. A session with such a device at either
	// end takes the direct path, and the router neither sees nor probes it: the device's radio sleeps, and its silence is normal.
	IsAttached func(statement string) bool
	// IsGuest, if set, reports whether an admitted device is limited to the channels Proxy and Blob. Such a device counts as attached.
	IsGuest func(credentials Credentials) bool
	// OnRejected, if set, reports that the peer at address refused a handshake of
	// this device. The reason is ErrOtherMesh, ErrWireVersion, ErrFeatureLevel, ErrUnknownReason or one of the
	// admission errors of package identity. It is not authenticated: it may explain a failed join,
	// but must never stop a node that has joined. It runs on the receive goroutine.
	OnRejected func(address netip.AddrPort, reason error)
	// OnSiteDetected, if set, runs on a goroutine of its own after each change of GetDetectedSite.
	OnSiteDetected func()
	// OnHandshake, if set, reports each hello and each proof of an admitted device. It must not call the transport.
	OnHandshake func(from model.Peer, isProven bool)
	// OnCloned, if set, runs on a goroutine of its own; see routing.Host.ReportClone.
	OnCloned func()
}
