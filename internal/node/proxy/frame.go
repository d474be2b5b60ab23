package proxy

import (
	"encoding/binary"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// pollInterval gives a proxy four chances to answer within silenceTimeout.
	pollInterval   = 400 * time.Millisecond
	silenceTimeout = 2 * time.Second
	// minAcknowledgementTimeout keeps the scheduling delays of a nearby proxy from looking like its death.
	minAcknowledgementTimeout = 40 * time.Millisecond
	// callLifetime is how long a proxy keeps a call that the device no longer polls.
	callLifetime = 3 * silenceTimeout
	// keepaliveInterval is the time between the only exchanges of an idle device.
	keepaliveInterval = 20 * time.Second
	// minTransferRate, in bytes a second, sets the time after which a large frame counts as lost.
	minTransferRate = 25_000
)

// Link sends a frame at once, without any delivery guarantee. It neither blocks nor retains frame.
type Link func(to *model.Peer, frame []byte)

type frameKind uint8

const (
	kindPing frameKind = iota
	kindRequest
	kindPoll
	kindHold
	kindRelease

	kindPong
	kindResponse
	kindPending
	kindUnknown
	kindBusy
)

const frameHeaderSize = 9

type frame struct {
	kind frameKind
	id   uint64
	body []byte
}

func (f frame) encode() []byte {
	encoded := append(make([]byte, 0, frameHeaderSize+len(f.body)), byte(f.kind))
	return append(binary.BigEndian.AppendUint64(encoded, f.id), f.body...)
}

// decodeFrame returns a frame whose body shares memory with data.
func decodeFrame(data []byte) (decoded frame, isValid bool) {
	if len(data) < frameHeaderSize {
		return frame{}, false
	}
	return frame{frameKind(data[0]), binary.BigEndian.Uint64(data[1:]), data[frameHeaderSize:]}, true
}

// isOverdue reports whether a frame of size bytes that was sent age ago would have arrived on the slowest link.
func isOverdue(age time.Duration, size int) bool {
	return age >= time.Duration(size)*time.Second/minTransferRate
}
