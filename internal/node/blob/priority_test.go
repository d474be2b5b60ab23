package blob

import (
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
