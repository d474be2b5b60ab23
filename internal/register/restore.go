package register

import "cepheid.example/ceres/internal/model"

const (
	// maxQueuedRestores bounds the blobs that one scan queues, and maxActiveRestores those being fetched.
	maxQueuedRestores = 1024
	maxActiveRestores = 2
)

type missingBlob struct {
	key model.JobKey
	ref model.BlobRef
}

// restorer fetches the blobs that stored records need and this device has lost.
type restorer struct {
	queue       []missingBlob
	activeCount int
	// needsScan is set if a blob may have been lost since the scan, or did not fit in the queue.
	needsScan, isTruncated bool
}

// RestoreBlobs fetches from their groups the blobs of stored records for which HasBlob is false.
// That also verifies the files of earlier processes.
func (r *Register) RestoreBlobs() {
	s := &r.restorer
	if s.needsScan = s.activeCount > 0; s.needsScan || r.env.View == nil {
		return
	}
	s.isTruncated = false
	addBlob := func(key model.JobKey, ref model.BlobRef) {
		switch {
		case r.env.Host.HasBlob(ref):
		case len(s.queue) == maxQueuedRestores:
			s.isTruncated = true
		default:
			s.queue = append(s.queue, missingBlob{key, ref})
		}
	}
	for _, key := range listMatchingKeys(r.entries, func(e *entry) bool { return e.record != nil }) {
		for _, ref := range r.entries[key].record.ListBlobs() {
			addBlob(key, ref)
		}
	}
	r.ledger.VisitOutputBlobs(addBlob)
	r.startRestores()
}

func (r *Register) startRestores() {
	s := &r.restorer
	for ; s.activeCount < maxActiveRestores && len(s.queue) > 0; s.queue = s.queue[1:] {
		s.activeCount++
		r.env.Host.FetchBlobs([]model.BlobRef{s.queue[0].ref}, r.ListSources(s.queue[0].key, nil), func(err error) {
			s.activeCount--
			s.needsScan = s.needsScan || s.isTruncated && err == nil
			if r.startRestores(); s.needsScan {
				r.RestoreBlobs()
			}
		})
	}
}
