package blob

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// requestHistoryLength is the number of background subscriptions that are remembered.
	requestHistoryLength = 1024
	// maxDeferralTime is how long later uploads may overtake a background one. It is half the timeout of queuedPolls.
	maxDeferralTime = 60 * time.Second
)

type backgroundRequest struct {
	ref      model.BlobRef
	receiver model.DeviceID
}

// enqueueUpload keeps the order of arrival, except that a background upload overtakes those of a higher rank, so the rarest
// blobs go first. Within its rank it overtakes the redundant ones: those of a blob that another device has requested before.
// That device can pass it on, so the uplink carries each blob once first.
func (e *Exchange) enqueueUpload(u *upload, rank int) {
	index := len(e.uploadQueue)
	if u.isBackground {
		isRedundant := slices.ContainsFunc(e.backgroundRequests, func(earlier backgroundRequest) bool {
			return earlier.ref == u.ref && earlier.receiver != u.key.device
		})
		u.order, u.deferredUntil = 2*rank, e.now+maxDeferralTime
		if isRedundant {
			u.order++
		} else {
			e.backgroundRequests = append(e.backgroundRequests[max(0, len(e.backgroundRequests)-requestHistoryLength+1):], backgroundRequest{u.ref, u.key.device})
		}
		index = e.findQueueIndex(u.order)
	}
	e.uploadQueue = slices.Insert(e.uploadQueue, index, u)
}

// findQueueIndex returns the index in the queue of a new background upload of this order. It overtakes none of
// its order or a lower one, none that is overdue, and none that has begun: one that loses its slot cannot retransmit, and would count as stalled.
func (e *Exchange) findQueueIndex(order int) int {
	first := len(e.uploadQueue)
	for index, u := range slices.Backward(e.uploadQueue) {
		if u.source != nil || u.isBackground && (u.order <= order || e.now >= u.deferredUntil) {
			break
		}
		if u.isBackground {
			first = index
		}
	}
	return first
}
