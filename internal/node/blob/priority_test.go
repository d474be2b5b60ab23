package blob

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// startBackgroundFetches makes receiver fetch count new blobs of 1 MiB from origin.
func startBackgroundFetches(receiver, origin *testDevice, count int) (refs []model.BlobRef) {
	for i := range count {
		refs = append(refs, origin.put(makeRandomBytes(1<<20, receiver.peer.Device[0]<<4+byte(i))))
	}
	receiver.exchange.Fetch(refs, []model.Peer{origin.peer}, Background, func(error) {})
	return refs
}

func TestForegroundFetchOvertakesBackgroundFetches(t *testing.T) {
	const receiverCount, blobsPerReceiver = 3, 6 // 8 s of the origin's uplink
	for name, startForegroundFetch := range map[string]func(devices []*testDevice, queued model.BlobRef) time.Duration{
		"new blob": func(devices []*testDevice, _ model.BlobRef) time.Duration {
			ref := devices[0].put(makeRandomBytes(1<<20, 0))
			return devices[1].waitForBlob(ref, devices[1].startFetch(ref, devices[0]))
		},
		"shared download": func(devices []*testDevice, queued model.BlobRef) time.Duration {
			return devices[receiverCount].waitForBlob(queued, devices[receiverCount].startFetch(queued, devices[0]))
		},
		"through a forwarder": func(devices []*testDevice, queued model.BlobRef) time.Duration {
			last := devices[receiverCount+1]
			return last.waitForBlob(queued, last.startFetch(queued, devices[receiverCount]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				devices := newTestNetwork(t, receiverCount+2, fieldLink, 1)
				queued := map[*testDevice][]model.BlobRef{}
				for _, receiver := range devices[1 : receiverCount+1] {
					queued[receiver] = startBackgroundFetches(receiver, devices[0], blobsPerReceiver)
					time.Sleep(100 * time.Millisecond)
				}
				requireAtMost(t, "duration", startForegroundFetch(devices, queued[devices[receiverCount]][blobsPerReceiver-1]), 2*time.Second)
				time.Sleep(12 * time.Second)
				for receiver, refs := range queued {
					for _, ref := range refs {
						if !receiver.store.Has(ref) {
							t.Errorf("device %d lacks the background blob %s", receiver.peer.Device[0], ref.Digest)
						}
					}
				}
			})
		})
	}
}

// Each receiver asks for the same blob first, and then for one of its own.
func TestOriginSendsEachBackgroundBlobOnceFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const receiverCount = 12
		devices := newTestNetwork(t, receiverCount+1, fieldLink, 1)
		origin, receivers := devices[0], devices[1:]
		common := origin.put(makeRandomBytes(1<<20, 0))
		for _, receiver := range receivers {
			receiver.exchange.Fetch([]model.BlobRef{common}, []model.Peer{origin.peer}, Background, func(error) {})
			time.Sleep(10 * time.Millisecond)
		}
		var refs []model.BlobRef
		for _, receiver := range receivers {
			refs = append(refs, startBackgroundFetches(receiver, origin, 1)...)
		}
		time.Sleep(10 * time.Second) // The uplink needs 7.5 s for these blobs and the four uploads that have begun, and 11 s for all requests.
		requireStoredBlobs(t, receivers, func(index int) model.BlobRef { return refs[index] })
		time.Sleep(7 * time.Second)
		requireStoredBlobs(t, receivers, func(int) model.BlobRef { return common })
	})
}

func TestOriginSendsTheRarestBlobsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 17, fieldLink, 1)
		origin, receivers := devices[0], devices[1:]
		var refs []model.BlobRef
		for index, receiver := range receivers {
			refs = append(refs, origin.put(makeRandomBytes(1<<20, byte(index))))
			receiver.exchange.Fetch(refs[index:], []model.Peer{origin.peer}, Background+Priority(maxRank-index), func(error) {})
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(5500 * time.Millisecond) // The uplink needs 4 s for the four uploads that have begun and the last four, and 8 s for all.
		requireStoredBlobs(t, receivers[12:], func(index int) model.BlobRef { return refs[12+index] })
		time.Sleep(6 * time.Second)
		requireStoredBlobs(t, receivers, func(index int) model.BlobRef { return refs[index] })
	})
}

// maxUnfinishedSize is two blobs of startBackgroundFetches.
const maxUnfinishedSize = 2 << 20

// An origin that is destroyed loses its unfinished uploads. With one at a time, that is under two blobs, retransmissions included.
// With equal shares, every seed exceeds the limit. Without the recovery of a stream's last chunks, one in 80 does.
func TestParallelCopiesLeaveUnderTwoOutputsUnfinished(t *testing.T) {
	seedCount := uint64(200)
	if testing.Short() {
		seedCount = 25
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if size := measurePeakUnfinishedSize(newTestNetwork(t, 9, fieldLink, seed)); size > maxUnfinishedSize {
					t.Errorf("%d sent bytes belong to no stored blob; expected at most %d", size, maxUnfinishedSize)
				}
			})
		})
	}
}

// measurePeakUnfinishedSize has each other device fetch one blob from devices[0].
func measurePeakUnfinishedSize(devices []*testDevice) (peakSize uint64) {
	origin, refs := devices[0], map[*testDevice]model.BlobRef{}
	for _, receiver := range devices[1:] {
		refs[receiver] = startBackgroundFetches(receiver, origin, 1)[0]
	}
	for range 50 {
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		unfinishedSize := origin.exchange.sentBytes.Load()
		for receiver, ref := range refs {
			if receiver.store.Has(ref) {
				unfinishedSize -= uint64(ref.Size)
			}
		}
		peakSize = max(peakSize, unfinishedSize)
	}
	return peakSize
}

// The shared window must not hold the uploads to the speed of the first one's receiver, which would take 20 s.
func TestBackgroundUploadsFillAnUplinkThatIsFasterThanTheReceivers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 5, fieldLink, 1)
		origin, receivers := devices[0], devices[1:]
		var refs []model.BlobRef
		for _, receiver := range receivers {
			receiver.configure(func() {
				receiver.downlink = &bottleneck{profile: linkProfile{bitsPerSecond: 2e6, maxQueueDelay: time.Second}}
			})
			refs = append(refs, startBackgroundFetches(receiver, origin, 1)...)
		}
		time.Sleep(7 * time.Second)
		requireStoredBlobs(t, receivers, func(index int) model.BlobRef { return refs[index] })
	})
}

func TestQueuedBackgroundFetchMovesToAShorterQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 9, fieldLink, 1)
		busy, other, receiver := devices[0], devices[1], devices[2]
		for _, d := range devices[3:8] {
			startBackgroundFetches(d, busy, 6) // 14 s of the uplink in all
		}
		// The other source stays too busy for a trial, but has a free slot.
		devices[8].configure(func() { devices[8].downlink = &bottleneck{profile: fieldLink.withRate(1e6)} })
		startBackgroundFetches(devices[8], other, 2)
		data := makeRandomBytes(1<<20, 1)
		ref := busy.put(data)
		other.put(data)
		time.Sleep(100 * time.Millisecond)
		receiver.exchange.Fetch([]model.BlobRef{ref}, []model.Peer{busy.peer, other.peer}, Background, func(error) {})
		time.Sleep(8 * time.Second)
		requireStoredBlobs(t, []*testDevice{receiver}, func(int) model.BlobRef { return ref })
	})
}

func requireStoredBlobs(t *testing.T, devices []*testDevice, getRef func(index int) model.BlobRef) {
	t.Helper()
	for index, d := range devices {
		if !d.store.Has(getRef(index)) {
			t.Errorf("device %d lacks blob %s", d.peer.Device[0], getRef(index).Digest)
		}
	}
}
