package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// committedLookupTimeout bounds the delay that findCommittedJob adds to a submission.
const committedLookupTimeout = 3 * time.Second

// lacksSpaceFor reports whether the disk may be unable to store the program, input or shared inputs of submission.
func (d *driver) lacksSpaceFor(submission *Submission) bool {
	if d.disk.getFreeSize() >= model.MaxPayloadSize {
		return false
	}
	program, _ := d.blobs.Lookup(submission.Program)
	return !d.blobs.Has(program) || submission.InputSize < 0 || submission.InputSize > model.MaxInlineSize || len(submission.Parameters.SharedInputs) > 0
}

// computeSpec reads the input of submission without storing it. The program's size is that of existing if their digests are equal, and otherwise 0.
func computeSpec(submission *Submission, existing model.BlobRef) (model.Spec, error) {
	spec := model.Spec{Program: model.BlobRef{Digest: submission.Program}, Parameters: submission.Parameters.Encode()}
	if existing.Digest == submission.Program {
		spec.Program = existing
	}
	hash := sha256.New()
	size, err := io.Copy(hash, io.LimitReader(submission.Input, model.MaxPayloadSize+1))
	switch {
	case err != nil:
		return model.Spec{}, fmt.Errorf("read input: %w", err)
	case size > model.MaxPayloadSize:
		return model.Spec{}, makeInputSizeError(&model.Job{Spec: spec})
	}
	spec.Input = model.BlobRef{Digest: model.Digest(hash.Sum(nil)), Size: uint32(size)}
	return spec, nil
}

// findCommittedJob reads the job of submission if the disk may lack space for it, because a resubmission needs none (P3).
func (d *driver) findCommittedJob(ctx context.Context, submission *Submission) (answer model.Answer, isFound bool) {
	if !submission.AllowsLookup || !d.lacksSpaceFor(submission) {
		return model.Answer{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, committedLookupTimeout)
	defer cancel()
	answer, err := d.node.Get(ctx, submission.ID, 0)
	return answer, err == nil && answer.State == model.StateCommitted
}
