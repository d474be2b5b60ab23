package blob

import (
	"errors"
	"log/slog"

	"cepheid.example/ceres/internal/model"
)

// Link sends authenticated datagrams without any delivery guarantee.
type Link interface {
	// SendBlobDatagram does not retain payload.
	SendBlobDatagram(to *model.Peer, payload []byte)
}

// ErrUnavailable means that no source has or is receiving the blob.
var ErrUnavailable = errors.New("blob unavailable")

// ExchangeOptions configures an Exchange. The zero value is valid.
type ExchangeOptions struct {
	Logger *slog.Logger
}

// Exchange fetches blobs from peers into a Store and serves that Store to peers.
type Exchange struct{}

// NewExchange starts an exchange. The caller passes it every blob datagram through HandleDatagram.
func NewExchange(store *Store, link Link, options ExchangeOptions) *Exchange { return &Exchange{} }

// HandleDatagram copies payload and never blocks. It may retain from.
func (e *Exchange) HandleDatagram(from *model.Peer, payload []byte) {}

// Fetch makes Store.Has true for all refs, or fails. It never blocks, and calls done exactly once, on another goroutine.
func (e *Exchange) Fetch(refs []model.BlobRef, sources []model.Peer, done func(error)) {
	go done(ErrUnavailable)
}

// Close fails all fetches and stops the exchange.
func (e *Exchange) Close() {}
