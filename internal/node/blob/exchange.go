package blob

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

// Errors of Fetch, besides those of the Store. Returned errors wrap them.
var (
	ErrUnavailable = errors.New("blob unavailable")
	ErrOverloaded  = errors.New("too many pending blob fetches")
	ErrCanceled    = errors.New("blob fetch was canceled")
	ErrClosed      = errors.New("blob exchange is closed")
)

const (
	// maxPendingFetches bounds the blobs that Fetch calls wait for, duplicates included.
	maxPendingFetches = 16384
	// maxInboxSize bounds the bytes of unprocessed datagrams. Further ones are dropped.
	maxInboxSize = 2 << 20
	// maxWorkerCount bounds the concurrent hashing, compression and sync tasks.
	maxWorkerCount = 8
	// maxSmallBlobSize separates small blobs, which have their own transfer
	// slots and so never wait behind large ones.
	maxSmallBlobSize = 256 << 10
	// maxRunLength is the number of consecutive chunks in one file read or write.
	maxRunLength = 56

	noDeadline = time.Duration(math.MaxInt64)
)

// Priority orders the transfers that compete for slots.
type Priority uint8

const (
	// Foreground is for a blob that a job or a client waits for.
	Foreground Priority = iota
	// Relayed is like Foreground, but its download leaves a source only if that fails, because a faster one may be behind a backhaul.
	Relayed
	// Background is for an additional copy of a blob. Background plus a rank of up to maxRank lets the lower ranks go first.
	Background
)

const maxRank = 15

func (p Priority) isBackground() bool { return p >= Background }

// Link sends authenticated datagrams without any delivery guarantee.
type Link interface {
	// SendBlobDatagram queues payload, which it does not retain, and never blocks.
	SendBlobDatagram(to *model.Peer, payload []byte)
	// Flush transmits the queued datagrams.
	Flush()
}

// ExchangeOptions configures an Exchange. The zero value is valid.
type ExchangeOptions struct {
	Logger *slog.Logger
	// IsOffered, which must not block, names the only blobs that a guest of NewTransportExchange may fetch.
	IsOffered func(guest model.DeviceID, ref model.BlobRef) bool
}

// Exchange fetches blobs from peers into a Store and serves that Store to peers.
// Its methods are safe for concurrent use.
type Exchange struct {
	store                    *Store
	link                     Link
	logger                   *slog.Logger
	startTime                time.Time
	pendingCount             atomic.Int32
	sentBytes, receivedBytes atomic.Uint64
	uplinkRate               rateMeter
	workerSlots              chan struct{}
	goroutines               sync.WaitGroup
	wakeup                   chan struct{}

	mutex    sync.Mutex
	inbox    inbox
	isClosed bool
	// uploadProgress holds the acknowledged share of each upload at its latest poll.
	uploadProgress map[*upload]float64

	// The remaining fields belong to the event loop.
	now                time.Duration
	sendBuffer         []byte
	readBuffer         []byte
	writer             chunkWriter
	streams            map[model.BlobRef]*sharedStream
	downloads          map[model.BlobRef]*download
	queuedDownloads    [2][]*download // by size class
	subscriptions      map[transferID]*download
	downloadCounts     [2]int          // by size class
	partials           []partialStream // oldest first
	uploads            map[uploadKey]*upload
	uploadQueue        []*upload           // in the order of service
	backgroundRequests []backgroundRequest // oldest first
	receiverPaths      map[model.DeviceID]*receiverPath
	sourcePaths        map[model.DeviceID]*sourcePath
	stalls             stallHistory
	canceledUploads    []uploadKey
	sendingCount       int
	sharedWindow       sharedWindow
	backgroundCount    int
}

// inbox holds the input of one iteration of the event loop.
type inbox struct {
	tasks     []func()
	datagrams []inboxDatagram
	payloads  []byte
}

type inboxDatagram struct {
	from *model.Peer
	size int
}

// getSizeClass returns 0 for a small blob and 1 for a large one.
func getSizeClass(ref model.BlobRef) int {
	if ref.Size <= maxSmallBlobSize {
		return 0
	}
	return 1
}

// NewExchange starts an exchange. The caller passes it every blob datagram
// through HandleDatagram.
func NewExchange(store *Store, link Link, options ExchangeOptions) *Exchange {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	e := &Exchange{
		store:          store,
		link:           link,
		logger:         options.Logger,
		startTime:      time.Now(),
		workerSlots:    make(chan struct{}, maxWorkerCount),
		wakeup:         make(chan struct{}, 1),
		streams:        map[model.BlobRef]*sharedStream{},
		downloads:      map[model.BlobRef]*download{},
		subscriptions:  map[transferID]*download{},
		uploads:        map[uploadKey]*upload{},
		uploadProgress: map[*upload]float64{},
		receiverPaths:  map[model.DeviceID]*receiverPath{},
		sourcePaths:    map[model.DeviceID]*sourcePath{},
		stalls:         stallHistory{expiresAt: map[model.DeviceID]time.Duration{}},
	}
	e.goroutines.Go(e.runEventLoop)
	return e
}

// NewTransportExchange starts an exchange on the blob channel of mesh.
func NewTransportExchange(store *Store, mesh *transport.Transport, options ExchangeOptions) *Exchange {
	e := NewExchange(store, transportLink{mesh}, options)
	mesh.SetHandler(transport.Blob, func(messages []transport.Message) {
		for _, message := range messages {
			if !message.IsGuest || options.permitsGuestMessage(message.From.Device, message.Payload) {
				e.HandleDatagram(message.From, message.Payload)
			}
		}
	})
	return e
}

type transportLink struct{ *transport.Transport }

func (l transportLink) SendBlobDatagram(to *model.Peer, payload []byte) {
	l.Send(to, transport.Blob, payload)
}

// HandleDatagram copies payload, retains from, and never blocks.
func (e *Exchange) HandleDatagram(from *model.Peer, payload []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || len(payload) < cancelSize || len(e.inbox.payloads)+len(payload) > maxInboxSize {
		return
	}
	e.inbox.datagrams = append(e.inbox.datagrams, inboxDatagram{from: from, size: len(payload)})
	e.inbox.payloads = append(e.inbox.payloads, payload...)
	e.wakeEventLoop()
}

// Fetch makes Store.Has true for all refs, or fails. It prefers earlier sources,
// which may themselves still be fetching. It never blocks, retains sources, and
// calls done exactly once, on another goroutine. The blobs are pinned until done returns.
// Calling cancel fails the fetch with ErrCanceled, and ends the transfers that no other fetch waits for.
func (e *Exchange) Fetch(refs []model.BlobRef, sources []model.Peer, priority Priority, done func(error)) (cancel func()) {
	return e.startFetch(refs, sources, priority, nil, done)
}

// startFetch implements Fetch, and Receive if content is not nil.
func (e *Exchange) startFetch(refs []model.BlobRef, sources []model.Peer, priority Priority, content *[]byte, done func(error)) (cancel func()) {
	results := make(chan error, len(refs))
	unpins := make([]func(), len(refs))
	for i, ref := range refs {
		unpins[i] = e.store.Pin(ref)
		e.fetchBlob(ref, sources, priority, content, results)
	}
	go func() {
		var err error
		for _, unpin := range unpins {
			defer unpin()
			err = errors.Join(err, <-results)
		}
		done(err)
	}()
	return func() {
		e.postTask(func() {
			for _, ref := range refs {
				e.removeWaiters(ref, results)
			}
		})
	}
}

func (e *Exchange) fetchBlob(ref model.BlobRef, sources []model.Peer, priority Priority, content *[]byte, results chan<- error) {
	if e.store.Has(ref) {
		results <- nil
		return
	}
	finish := func(err error) {
		e.pendingCount.Add(-1)
		if err != nil {
			err = fmt.Errorf("fetch %s: %w", ref.Digest, err)
		}
		results <- err
	}
	switch {
	case e.pendingCount.Add(1) > maxPendingFetches:
		finish(ErrOverloaded)
	case ref.Size > MaxSize:
		finish(fmt.Errorf("%w: %d bytes, the limit is %d", ErrTooLarge, ref.Size, MaxSize))
	case !e.postTask(func() {
		e.addWaiter(ref, sources, priority, waiter{finish: finish, results: results, content: content})
	}):
		finish(ErrClosed)
	}
}

// GetTraffic returns the bytes of all chunks sent and received, duplicates included.
func (e *Exchange) GetTraffic() (sentBytes, receivedBytes uint64) {
	return e.sentBytes.Load(), e.receivedBytes.Load()
}

// Close fails all fetches with ErrClosed, deletes the temporary files and
// waits for the exchange's goroutines.
func (e *Exchange) Close() {
	e.mutex.Lock()
	e.isClosed = true
	e.wakeEventLoop()
	e.mutex.Unlock()
	e.goroutines.Wait()
}

func (e *Exchange) wakeEventLoop() {
	select {
	case e.wakeup <- struct{}{}:
	default:
	}
}

// postTask runs task on the event loop. It returns false after Close.
func (e *Exchange) postTask(task func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return false
	}
	e.inbox.tasks = append(e.inbox.tasks, task)
	e.wakeEventLoop()
	return true
}

// runInBackground calls work on a worker goroutine and then finish on the event
// loop, also after Close.
func (e *Exchange) runInBackground(work func() error, finish func(error)) {
	e.backgroundCount++
	e.goroutines.Go(func() {
		e.workerSlots <- struct{}{}
		err := work()
		<-e.workerSlots
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.inbox.tasks = append(e.inbox.tasks, func() {
			e.backgroundCount--
			finish(err)
		})
		e.wakeEventLoop()
	})
}

func (e *Exchange) runEventLoop() {
	timer := time.NewTimer(noDeadline)
	defer timer.Stop()
	var batch inbox
	for {
		select {
		case <-e.wakeup:
		case <-timer.C:
		}
		e.mutex.Lock()
		batch, e.inbox = e.inbox, inbox{datagrams: batch.datagrams[:0], payloads: batch.payloads[:0]}
		isClosed := e.isClosed
		e.mutex.Unlock()

		e.now = time.Since(e.startTime)
		e.processBatch(batch)
		if isClosed && e.backgroundCount > 0 {
			continue
		}
		if isClosed {
			e.abortTransfers()
			return
		}
		deadline := min(e.serviceDownloads(), e.serviceUploads(), e.expirePartialStreams(e.now))
		e.link.Flush()
		if deadline == noDeadline {
			batch, e.readBuffer, e.writer = inbox{}, nil, chunkWriter{} // an idle exchange keeps no buffers
			e.mutex.Lock()
			if len(e.inbox.datagrams) == 0 {
				e.inbox.datagrams, e.inbox.payloads = nil, nil
			}
			e.mutex.Unlock()
		}
		timer.Reset(deadline - time.Since(e.startTime))
	}
}

func (e *Exchange) processBatch(batch inbox) {
	for _, task := range batch.tasks {
		task()
	}
	payloads := batch.payloads
	for _, datagram := range batch.datagrams {
		if err := dispatchMessage(e, datagram.from, payloads[:datagram.size]); err != nil {
			e.logger.Debug("dropped a datagram", "from", datagram.from.Device, "error", err)
		}
		payloads = payloads[datagram.size:]
	}
	e.flushChunks()
}

func (e *Exchange) abortTransfers() {
	for _, d := range e.downloads {
		e.finishDownload(d, ErrClosed)
	}
	for _, u := range e.uploads {
		e.removeUpload(u)
	}
	e.expirePartialStreams(noDeadline)
	e.link.Flush()
}

// send transmits a message that was appended to e.sendBuffer.
func (e *Exchange) send(to *model.Peer, message []byte) {
	e.link.SendBlobDatagram(to, message)
	e.sendBuffer = message[:0]
}
