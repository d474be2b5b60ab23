package node

import (
	"context"
	"fmt"

	"cepheid.example/ceres/internal/protocol/model"
)

// loadSharedInput stores the blob of a shared input, unless the device has it. The caller has pinned ref.
func (d *driver) loadSharedInput(ctx context.Context, submission *Submission, ref model.BlobRef) error {
	defer d.blobs.MarkReusable(ref)
	if d.blobs.Has(ref) {
		return nil
	}
	if _, err := d.blobs.GetPath(ref); err == nil { // verifies the file of an earlier process
		return nil
	}
	reader, err := submission.OpenSharedInput(ctx, ref)
	if err != nil {
		return err
	}
	defer reader.Close()
	if d.blobs.Has(ref) { // Opening an output fetches it, unless it is inline.
		return nil
	}
	stored, err := d.storeBlob(ctx, reader, int64(ref.Size), int64(ref.Size))
	if err == nil && stored != ref {
		err = fmt.Errorf("the shared input has the digest %s; expected %s", stored.Digest, ref.Digest)
	}
	return err
}
