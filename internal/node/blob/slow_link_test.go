package blob

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Each receiver fetches like a new member: all blobs, 16 at a time, and again after a failure.
func TestConcurrentFetchesUseASlowLink(t *testing.T) {
	for _, bitsPerSecond := range []float64{2e6, 1e6, 256e3, 128e3} {
		for _, load := range []struct{ receiverCount, blobCount, blobSize int }{{2, 40, 60_000}, {6, 16, 40_000}, {2, 4, 400_000}} {
			runVirtual(t, fmt.Sprintf("%v/%v", bitsPerSecond, load), func(t *testing.T) {
				link := fieldLink.withRate(bitsPerSecond)
				link.maxQueueDelay = time.Minute
				devices := newTestNetwork(t, 1+load.receiverCount, link, 1)
				var refs []model.BlobRef
				for index := range load.blobCount {
					refs = append(refs, devices[0].put(makeRandomBytes(load.blobSize, byte(index))))
				}
				startTime := time.Now()
				timeout := 4 * time.Duration(float64(8*load.receiverCount*load.blobCount*load.blobSize)/bitsPerSecond*float64(time.Second))
				var fetches sync.WaitGroup
				for _, receiver := range devices[1:] {
					slots := make(chan struct{}, 16)
					for _, ref := range refs {
						fetches.Go(func() {
							slots <- struct{}{}
							for (<-receiver.startFetch(ref, devices[0])).err != nil && time.Since(startTime) <= timeout {
								time.Sleep(500 * time.Millisecond)
							}
							<-slots
						})
					}
				}
				fetches.Wait()
				requireAtMost(t, "duration", time.Since(startTime), timeout)
			})
		}
	}
}

func TestRepeatedFetchResumesAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 2, fieldLink.withRate(1e6), 1)
		ref := devices[0].put(makeRandomBytes(1_000_000, 1)) // 9 s
		for range 4 {
			devices[0].configure(func() { devices[0].isDown = false })
			outage := time.AfterFunc(4*time.Second, devices[0].disconnect)
			result := <-devices[1].startFetch(ref, devices[0])
			outage.Stop()
			if result.err == nil {
				return
			}
		}
		t.Error("the blob has not arrived in four connections of 4 s")
	})
}

func TestReceiverLeavesSlowHoldersForABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 7, fieldLink, 1)
		origin, receiver, data := devices[3], devices[4], makeRandomBytes(4_000_000, 1)
		for _, slow := range devices[:3] {
			slow.uplink.profile.bitsPerSecond = 500e3
			slow.put(data)
		}
		ref := origin.put(data)
		for _, other := range devices[5:] {
			other.downlink = &bottleneck{profile: linkProfile{bitsPerSecond: 500e3, maxQueueDelay: time.Second}}
			other.startFetch(ref, origin)
		}
		requireAtMost(t, "duration", receiver.waitForBlob(ref, receiver.startFetch(ref, devices[:4]...)), 15*time.Second)
	})
}
