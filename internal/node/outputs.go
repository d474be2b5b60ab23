package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxBufferedOutputSize bounds the outputs that reads hold in memory. Further reads use the disk's reserve.
	maxBufferedOutputSize = 2 * model.MaxOutputSize
	// outputMemoryTimeout bounds the wait of a read that fits in neither, because a stalled client keeps its memory.
	outputMemoryTimeout = 30 * time.Second
)

// OpenOutput returns the verified output bytes of a committed answer. It asks the job's group, and then the former holders.
func (n *Node) OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error) {
	if answer.Outcome == nil {
		return nil, fmt.Errorf("%w: the job is not committed", ErrOutputUnavailable)
	}
	output := answer.Outcome.OutputRef
	if output.IsInline() {
		return io.NopCloser(bytes.NewReader(answer.Outcome.Output)), nil
	}
	d := n.driver.Load()
	defer d.blobs.Pin(output)()
	if file, err := d.blobs.Open(output); err == nil {
		return file, nil
	}
	if d.attachment != nil {
		return d.attachment.openOutput(ctx, answer)
	}
	reader, err := d.fetchOutput(ctx, output, answer.Holders)
	if !errors.Is(err, blob.ErrUnavailable) {
		return reader, err
	}
	formerHolders, searchErr := call(ctx, d, func(done func([]model.Peer)) { d.core.FindFormerHolders(answer.Shard, done) })
	if len(formerHolders) == 0 {
		return nil, cmp.Or(searchErr, err)
	}
	return d.fetchOutput(ctx, output, formerHolders)
}

func (d *driver) fetchOutput(ctx context.Context, output model.BlobRef, sources []model.Peer) (io.ReadCloser, error) {
	if d.disk.isLow(int64(output.Size)) && d.node.outputMemory.TryAcquire(int64(output.Size)) {
		return d.receiveOutput(ctx, output, sources)
	}
	results := make(chan error, 1)
	cancel := d.fetchBlobs([]model.BlobRef{output}, sources, blob.Foreground, func(err error) { results <- err })
	defer cancel()
	fetchErr, err := waitForResult(ctx, d, results)
	switch {
	case err != nil:
		return nil, err
	case fetchErr != nil && !errors.Is(fetchErr, blob.ErrUnavailable) && (errors.Is(fetchErr, ErrDiskFull) || d.blobs.GetWriteError() != nil):
		waitContext, cancelWait := context.WithTimeout(ctx, outputMemoryTimeout)
		defer cancelWait()
		if d.node.outputMemory.Acquire(waitContext, int64(output.Size)) != nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w, and unfinished downloads hold the memory for outputs", ErrDiskFull))
		}
		return d.receiveOutput(ctx, output, sources)
	case fetchErr != nil:
		return nil, fmt.Errorf("%w: %w", ErrOutputUnavailable, fetchErr)
	}
	file, err := d.blobs.Open(output)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOutputUnavailable, err)
	}
	return file, nil
}

// receiveOutput reads an output into memory, for a disk that cannot take it. The caller has acquired its size from Node.outputMemory.
func (d *driver) receiveOutput(ctx context.Context, output model.BlobRef, sources []model.Peer) (io.ReadCloser, error) {
	buffered := &bufferedOutput{release: sync.OnceFunc(func() { d.node.outputMemory.Release(int64(output.Size)) })}
	results := make(chan error, 1)
	cancel := d.exchange.Receive(output, d.listOtherDevices(sources), func(content []byte, err error) {
		buffered.Reader = bytes.NewReader(content)
		results <- err
	})
	defer cancel()
	fetchErr, err := waitForResult(ctx, d, results)
	if err != nil || fetchErr != nil {
		buffered.release()
		return nil, cmp.Or(err, fmt.Errorf("%w: %w", ErrOutputUnavailable, fetchErr))
	}
	return buffered, nil
}

// bufferedOutput counts toward maxBufferedOutputSize until it is closed.
type bufferedOutput struct {
	io.Reader
	release func()
}

func (o *bufferedOutput) Close() error {
	o.release()
	return nil
}

func (h host) VerifyBlobs(refs []model.BlobRef, done func()) {
	h.goroutines.Go(func() {
		for _, ref := range refs {
			_, _ = h.blobs.GetPath(ref) // An error makes Has false.
		}
		h.loop.post(done)
	})
}

// IsGroupMember reports whether this device is in the group of shard in the installed view.
func (n *Node) IsGroupMember(shard model.Shard) bool {
	view := n.driver.Load().view.Load()
	return view != nil && view.GetGroup(shard).FindDevice(n.GetStatus().Device) >= 0
}
