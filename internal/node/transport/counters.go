package transport

import "sync/atomic"

// Counters are totals since Listen. Byte counts are UDP payload bytes.
type Counters struct {
	DatagramsSent, BytesSent, DatagramsReceived, BytesReceived uint64
	// DatagramsSentByContent and BytesSentByContent divide DatagramsSent and BytesSent by what the datagrams carry.
	DatagramsSentByContent, BytesSentByContent map[string]uint64
	// Handshakes counts the valid proofs received.
	Handshakes uint64
	// FragmentsRetransmitted counts the fragments sent again on request.
	FragmentsRetransmitted uint64
	// FragmentsRecovered counts the fragments rebuilt from parity.
	FragmentsRecovered uint64
	// FullSizeDatagramsReceived counts those that are as large as one with a whole fragment.
	FullSizeDatagramsReceived uint64
	// ReassemblyTimeouts counts the messages of which only a part arrived.
	ReassemblyTimeouts uint64
	// Sessions is the current number of peer processes for which state is kept.
	Sessions int
	// Drops maps each cause to its count of datagrams or messages. All causes are always present.
	Drops map[string]uint64
}

// content is what a sent datagram carries. A piece has the content of its datagram.
type content uint8

const (
	contentMessages content = iota // whole messages, and any status that shares their datagram
	contentSecondCopy
	contentFragment
	contentParity
	contentStatus
	contentHandshake // or a rejection
	contentProbe     // or an echo
	contentRouting
	contentForwarded // for other devices
	contentCount
)

var contentNames = [contentCount]string{
	contentMessages:   "messages",
	contentSecondCopy: "second_copy",
	contentFragment:   "fragment",
	contentParity:     "parity",
	contentStatus:     "status",
	contentHandshake:  "handshake",
	contentProbe:      "probe",
	contentRouting:    "routing",
	contentForwarded:  "forwarded",
}

type contentCounters [contentCount]atomic.Uint64

// loadValues returns the counters by name, and their sum.
func (c *contentCounters) loadValues() (values map[string]uint64, total uint64) {
	values = make(map[string]uint64, contentCount)
	for index, name := range contentNames {
		values[name] = c[index].Load()
		total += values[name]
	}
	return values, total
}

type dropCause int

const (
	dropMalformed dropCause = iota
	dropWireVersion
	dropOtherMesh
	dropUnknownSender
	dropAuthentication
	dropReplay
	dropNotAdmitted
	dropHandshakeRate
	dropHandshakeFailed
	dropNoHandler
	dropTooLarge
	dropReassemblyFull
	dropReassemblyTimeout
	dropQueueFull
	dropFiltered
	dropEmulatedLoss
	dropUnansweredLimit
	dropSocketError
	dropNoRoute
	dropRelayShare
	dropCauseCount
)

var dropCauseNames = [dropCauseCount]string{
	dropMalformed:         "malformed",
	dropWireVersion:       "wire_version",
	dropOtherMesh:         "other_mesh",
	dropUnknownSender:     "unknown_sender",
	dropAuthentication:    "authentication",
	dropReplay:            "replay",
	dropNotAdmitted:       "not_admitted",
	dropHandshakeRate:     "handshake_rate",
	dropHandshakeFailed:   "handshake_failed",
	dropNoHandler:         "no_handler",
	dropTooLarge:          "too_large",
	dropReassemblyFull:    "reassembly_full",
	dropReassemblyTimeout: "reassembly_timeout",
	dropQueueFull:         "queue_full",
	dropFiltered:          "filtered",
	dropEmulatedLoss:      "emulated_loss",
	dropUnansweredLimit:   "unanswered_limit",
	dropSocketError:       "socket_error",
	dropNoRoute:           "no_route",
	dropRelayShare:        "relay_share",
}

type counters struct {
	datagramsSent, bytesSent                               contentCounters
	datagramsReceived, bytesReceived                       atomic.Uint64
	handshakes, fragmentsRetransmitted, fragmentsRecovered atomic.Uint64
	fullSizeDatagramsReceived                              atomic.Uint64
	drops                                                  [dropCauseCount]atomic.Uint64
}

func (c *counters) countDrop(cause dropCause) { c.drops[cause].Add(1) }

func (c *counters) countSent(p *packet) {
	c.datagramsSent[p.content].Add(1)
	c.bytesSent[p.content].Add(uint64(p.size))
}

// GetCounters returns a snapshot of the counters.
func (t *Transport) GetCounters() Counters {
	drops := make(map[string]uint64, dropCauseCount)
	for cause, name := range dropCauseNames {
		drops[name] = t.counters.drops[cause].Load()
	}
	datagramsByContent, datagramCount := t.counters.datagramsSent.loadValues()
	bytesByContent, byteCount := t.counters.bytesSent.loadValues()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return Counters{
		DatagramsSent:             datagramCount,
		BytesSent:                 byteCount,
		DatagramsSentByContent:    datagramsByContent,
		BytesSentByContent:        bytesByContent,
		DatagramsReceived:         t.counters.datagramsReceived.Load(),
		BytesReceived:             t.counters.bytesReceived.Load(),
		Handshakes:                t.counters.handshakes.Load(),
		FragmentsRetransmitted:    t.counters.fragmentsRetransmitted.Load(),
		FragmentsRecovered:        t.counters.fragmentsRecovered.Load(),
		FullSizeDatagramsReceived: t.counters.fullSizeDatagramsReceived.Load(),
		ReassemblyTimeouts:        t.counters.drops[dropReassemblyTimeout].Load(),
		Sessions:                  len(t.sessions),
		Drops:                     drops,
	}
}
