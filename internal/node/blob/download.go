package blob

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxActiveDownloads bounds the downloads of one size class that have a
	// subscription. The others wait in order of priority and arrival.
	maxActiveDownloads = 64
	// maxAckDelay is the longest that a received chunk stays unacknowledged.
	maxAckDelay = 10 * time.Millisecond
	// maxCorruptCount is the number of digest mismatches at which a download fails.
	maxCorruptCount = 3
)

type downloadPhase uint8

const (
	phaseQueued    downloadPhase = iota
	phaseVerifying               // a worker checks a file of an earlier process
	phaseReceiving
	phaseStoring // a worker decodes, verifies and syncs the complete stream
)

// download is the receiver's state of one blob, shared by all Fetch calls for it.
type download struct {
	ref          model.BlobRef
	phase        downloadPhase
	priority     Priority // Foreground once any waiter or subscriber has had it
	waiters      []waiter
	selector     sourceSelector
	corruptCount int

	target       *sharedStream // nil before the first chunk
	missingCount int
	isResumed    bool // target comes from an earlier download

	id           transferID
	subscribedTo *model.Peer // nil outside phaseReceiving
	nextPoll     time.Duration
	pollDelay    time.Duration // from the previous poll to nextPoll
	ackDeadline  time.Duration
	echo         timestamp
	minDelay     minimumFilter // set if chunks have arrived since the last acknowledgement
}

type waiter struct {
	finish    func(error)
	results   chan<- error // identifies the Fetch call
	content   *[]byte      // receives the blob of a Receive call, unless it is stored
	firstPoll int
}

func (e *Exchange) addWaiter(ref model.BlobRef, sources []model.Peer, priority Priority, added waiter) {
	if e.store.Has(ref) {
		added.finish(nil)
		return
	}
	d := e.downloads[ref]
	if d == nil {
		d = &download{ref: ref, priority: priority}
		e.downloads[ref] = d
		class := getSizeClass(ref)
		e.queuedDownloads[class] = append(e.queuedDownloads[class], d)
	}
	d.priority = min(d.priority, priority)
	if !priority.isBackground() {
		d.priority = Foreground
	}
	d.selector.keepsSource = d.selector.keepsSource || priority == Relayed
	d.selector.addSources(sources)
	added.firstPoll = d.selector.pollCount
	d.waiters = append(d.waiters, added)
}

// removeWaiters cancels one Fetch call's part in the download of ref. The next poll ends a download without waiters.
func (e *Exchange) removeWaiters(ref model.BlobRef, results chan<- error) {
	d := e.downloads[ref]
	if d == nil {
		return
	}
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool {
		if w.results == results {
			w.finish(ErrCanceled)
		}
		return w.results == results
	})
	if class := getSizeClass(ref); len(d.waiters) == 0 && d.phase == phaseQueued {
		e.queuedDownloads[class] = slices.DeleteFunc(e.queuedDownloads[class], func(other *download) bool { return other == d })
		e.finishDownload(d, ErrCanceled)
	}
}

// serviceDownloads starts queued downloads, sends the polls and acknowledgements
// that are due, and returns the next deadline.
func (e *Exchange) serviceDownloads() time.Duration {
	for _, d := range e.subscriptions {
		switch {
		case e.now >= d.nextPoll:
			e.pollSources(d)
		case e.now >= d.ackDeadline:
			e.sendAck(d, 0)
		}
	}
	for class := range e.queuedDownloads {
		for len(e.queuedDownloads[class]) > 0 && e.downloadCounts[class] < maxActiveDownloads {
			queue := e.queuedDownloads[class]
			index := max(0, slices.IndexFunc(queue, func(d *download) bool { return d.priority == Foreground }))
			d := queue[index]
			copy(queue[1:], queue[:index])
			e.queuedDownloads[class] = queue[1:]
			e.downloadCounts[class]++
			e.startDownload(d)
		}
	}
	deadline := noDeadline
	for _, d := range e.subscriptions {
		deadline = min(deadline, d.nextPoll, d.ackDeadline)
	}
	return deadline
}

func (e *Exchange) startDownload(d *download) {
	d.phase = phaseVerifying
	if sources := d.selector.sources; len(sources) > 0 {
		e.stalls.demoteSources(sources, e.now)
		d.selector.current = sources[0]
	}
	if found, _ := e.store.useEntry(d.ref.Digest); found == nil && d.ref.Size > 0 {
		e.startReceiving(d)
		return
	}
	e.runInBackground(func() (err error) {
		if d.ref.Size == 0 {
			_, err = e.store.put(bytes.NewReader(nil), 0, &d.ref)
		} else {
			_, err = e.store.GetPath(d.ref)
		}
		return err
	}, func(err error) {
		if d.ref.Size > 0 && (errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound)) {
			e.startReceiving(d)
		} else {
			e.finishDownload(d, err)
		}
	})
}

func (e *Exchange) startReceiving(d *download) {
	if len(d.selector.sources) == 0 {
		e.finishDownload(d, fmt.Errorf("%w: no local copy and no source", ErrUnavailable))
		return
	}
	d.phase = phaseReceiving
	e.resumePartialStream(d)
	e.subscribe(d)
}

// subscribe replaces d's subscription with a new one to the selected source.
func (e *Exchange) subscribe(d *download) {
	e.unsubscribe(d)
	for d.id = transferID(rand.Uint32()); e.subscriptions[d.id] != nil; { //nolint:gosec // the ID is not a secret
		d.id++
	}
	e.subscriptions[d.id] = d
	d.subscribedTo = d.selector.current.peer
	d.minDelay, d.pollDelay, d.nextPoll = minimumFilter{}, pollInterval, e.now+pollInterval
	e.sendAck(d, flagPoll)
}

func (e *Exchange) unsubscribe(d *download) {
	if d.subscribedTo != nil {
		e.send(d.subscribedTo, cancel{id: d.id}.appendTo(e.sendBuffer))
		delete(e.subscriptions, d.id)
		d.subscribedTo = nil
	}
}

func (e *Exchange) sendAck(d *download, flags requestFlags) {
	message := request{id: d.id, flags: flags | flagSubscribe, ref: d.ref}
	if d.priority.isBackground() {
		message.flags |= flagBackground | requestFlags(min(d.priority-Background, maxRank))<<rankShift
	}
	if d.target != nil {
		message.stream, message.received = d.target.stream.id, d.target.stream.present
	}
	if d.minDelay.isSet {
		message.flags |= flagSample
		message.echo, message.minDelay = d.echo, d.minDelay.value
	}
	d.minDelay, d.ackDeadline = minimumFilter{}, noDeadline
	e.send(d.subscribedTo, message.appendTo(e.sendBuffer))
}

func (e *Exchange) pollSources(d *download) {
	if e.store.Has(d.ref) { // stored by Put or Adopt in the meantime
		e.discardTarget(d)
		e.finishDownload(d, nil)
		return
	}
	path := e.probeSource(d)
	d.selector.isBackground = d.priority.isBackground()
	e.stalls.demoteSources(d.selector.sources, e.now)
	current := d.selector.current
	avoidedUntil := current.avoidedUntil
	d.selector.advance(d.missingCount, d.pollDelay)
	if current.avoidedUntil > avoidedUntil {
		e.stalls.recordStall(current.peer.Device, e.now)
	}
	d.pollDelay = path.getPollInterval()
	d.nextPoll = e.now + d.pollDelay
	isCanceled := len(d.waiters) == 0
	d.waiters = slices.DeleteFunc(d.waiters, func(w waiter) bool {
		err := d.selector.checkAvailability(w.firstPoll)
		if err != nil {
			w.finish(err)
		}
		return err != nil
	})
	switch {
	case len(d.waiters) == 0:
		if !isCanceled {
			e.keepPartialStream(d)
		}
		e.finishDownload(d, ErrUnavailable)
		return
	case d.selector.current.peer != d.subscribedTo:
		e.subscribe(d)
	case d.selector.shouldPollCurrent() && !path.isSilent():
		e.sendAck(d, flagPoll)
	}
	e.pollAlternatives(d)
}

func (e *Exchange) handleStatus(from *model.Peer, message status) {
	e.recordReply(from.Device, message.id)
	if d := e.subscriptions[message.id]; d != nil {
		d.selector.recordStatus(from.Device, message)
		e.bypassCongestedSource(d, from.Device)
	}
}

func (e *Exchange) handleChunk(from *model.Peer, message chunk) {
	e.recordReply(from.Device, message.id)
	e.stalls.recordChunk(from.Device)
	e.receivedBytes.Add(uint64(len(message.data)))
	d := e.subscriptions[message.id]
	if d == nil || from.Device != d.subscribedTo.Device || message.stream.size > d.ref.Size {
		return
	}
	if d.target != nil && d.target.stream.id != message.stream {
		// This source encodes the blob differently, so the received chunks are useless.
		e.discardTarget(d)
		e.subscribe(d)
		return
	}
	if d.target == nil {
		created, err := e.createTarget(d, message.stream)
		if err != nil {
			e.finishDownload(d, e.store.wrapWriteError("receive blob", err))
			return
		}
		d.target, d.missingCount = e.publishStream(d.ref, created), countChunks(message.stream.size)
	}

	if !d.minDelay.isSet || d.echo.isBefore(message.sentAt) {
		d.echo = message.sentAt
	}
	d.minDelay.addSample(makeTimestamp(e.now) - message.sentAt)
	d.ackDeadline = min(d.ackDeadline, e.now+maxAckDelay)
	if message.shouldAckNow {
		d.ackDeadline = e.now
	}
	if !d.target.stream.present.has(message.index) {
		d.selector.recordChunk()
		e.writeChunk(d, message)
	}
}

func (e *Exchange) createTarget(d *download, id streamID) (*stream, error) {
	if d.needsFile() {
		return createStream(e.store, id)
	}
	return &stream{id: id, file: make(memoryFile, id.size), close: func() {}}, nil
}

// chunkWriter joins consecutive chunks of one batch of datagrams into one write.
type chunkWriter struct {
	download *download // nil if buffer is empty
	offset   int
	buffer   []byte
}

func (e *Exchange) writeChunk(d *download, message chunk) {
	w := &e.writer
	offset := message.index * chunkSize
	if w.download != d || offset != w.offset+len(w.buffer) || len(w.buffer) >= maxRunLength*chunkSize {
		e.flushChunks()
		if d.target == nil {
			return // the write failed and ended d
		}
		w.download, w.offset = d, offset
	}
	w.buffer = append(w.buffer, message.data...)
	d.target.stream.present.add(message.index)
	d.missingCount--
	if d.missingCount == 0 {
		e.flushChunks()
		if d.target != nil {
			e.startStoring(d)
		}
	}
}

// flushChunks runs before any upload reads the chunks that are marked present.
func (e *Exchange) flushChunks() {
	d, buffer := e.writer.download, e.writer.buffer
	if d == nil {
		return
	}
	e.writer.download, e.writer.buffer = nil, buffer[:0]
	if _, err := d.target.stream.file.WriteAt(buffer, int64(e.writer.offset)); err != nil {
		e.finishDownload(d, e.store.wrapWriteError("receive blob", err))
	}
}

func (e *Exchange) startStoring(d *download) {
	e.unsubscribe(d)
	d.phase = phaseStoring
	complete, needsFile := d.target.stream, d.needsFile()
	var content []byte
	consume := func(reader io.Reader) (err error) {
		if needsFile {
			_, err = e.store.put(reader, int64(d.ref.Size), &d.ref)
		} else {
			content, err = readVerified(reader, d.ref)
		}
		return err
	}
	e.runInBackground(func() error { return decodeStream(complete, d.ref, consume) }, func(err error) {
		if err == nil && !needsFile && len(d.waiters) > 0 && d.needsFile() {
			e.startStoring(d) // A call of Fetch has joined meanwhile.
			return
		}
		for _, w := range d.waiters {
			if w.content != nil {
				*w.content = content
			}
		}
		if errors.Is(err, ErrCorrupt) {
			e.logger.Warn("received a corrupt blob", "digest", d.ref.Digest, "from", d.selector.current.peer.Device)
			d.corruptCount++
			if d.corruptCount < maxCorruptCount {
				e.discardTarget(d)
				d.selector.selectNext()
				e.startReceiving(d)
				return
			}
		}
		e.finishDownload(d, err)
	})
}

// discardTarget drops the received chunks.
func (e *Exchange) discardTarget(d *download) {
	if e.writer.download == d {
		e.writer = chunkWriter{}
	}
	e.withdrawStream(d.target)
	e.releaseStream(d.target)
	d.target, d.missingCount = nil, 0
}

func (e *Exchange) finishDownload(d *download, err error) {
	e.unsubscribe(d)
	if err != nil {
		e.discardTarget(d)
	}
	e.releaseStream(d.target)
	d.target = nil
	delete(e.downloads, d.ref)
	if d.phase != phaseQueued {
		e.downloadCounts[getSizeClass(d.ref)]--
	}
	for _, w := range d.waiters {
		w.finish(err)
	}
}
