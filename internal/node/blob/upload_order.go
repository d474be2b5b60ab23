package blob

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// requestHistoryLength is the number of background subscriptions that are remembered.
	requestHistoryLength = 1024
	// maxDeferralTime is how long later uploads may overtake a redundant one. It is well below the timeout of queuedPolls.
	maxDeferralTime = 30 * time.Second
)

type backgroundRequest struct {
	ref      model.BlobRef
	receiver model.DeviceID
}

// enqueueUpload keeps the order of arrival, except that a background upload overtakes the redundant ones: those of
// a blob that another device has requested before. That device can pass it on, so the uplink carries each blob once first.
func (e *Exchange) enqueueUpload(u *upload) {
	index := len(e.uploadQueue)
	if u.isBackground {
		isRedundant := slices.ContainsFunc(e.backgroundRequests, func(earlier backgroundRequest) bool {
			return earlier.ref == u.ref && earlier.receiver != u.key.device
		})
		if isRedundant {
			u.deferredUntil = e.now + maxDeferralTime
		} else {
			e.backgroundRequests = append(e.backgroundRequests[max(0, len(e.backgroundRequests)-requestHistoryLength+1):], backgroundRequest{u.ref, u.key.device})
			index = e.findFirstDeferredUpload()
		}
	}
	e.uploadQueue = slices.Insert(e.uploadQueue, index, u)
}

// findFirstDeferredUpload returns the lowest index at which an upload may overtake redundant ones, or the length of the queue.
// It overtakes none that has begun: one that loses its slot cannot retransmit, and would count as stalled.
func (e *Exchange) findFirstDeferredUpload() int {
	first := len(e.uploadQueue)
	for index, u := range slices.Backward(e.uploadQueue) {
		if u.source != nil {
			break
		}
		if u.isBackground && e.now < u.deferredUntil {
			first = index
		}
	}
	return first
}
