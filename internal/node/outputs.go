package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/protocol/model"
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
	results := make(chan error, 1)
	cancel := d.fetchBlobs([]model.BlobRef{output}, sources, blob.Foreground, func(err error) { results <- err })
	defer cancel()
	fetchErr, err := waitForResult(ctx, d, results)
	switch {
	case err != nil:
		return nil, err
	case errors.Is(fetchErr, ErrDiskFull):
		return nil, fetchErr
	case fetchErr != nil:
		return nil, fmt.Errorf("%w: %w", ErrOutputUnavailable, fetchErr)
	}
	file, err := d.blobs.Open(output)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOutputUnavailable, err)
	}
	return file, nil
}

func (h host) VerifyBlobs(refs []model.BlobRef, done func()) {
	h.goroutines.Go(func() {
		for _, ref := range refs {
			_, _ = h.blobs.GetPath(ref) // An error makes Has false.
		}
		h.loop.post(done)
	})
}
