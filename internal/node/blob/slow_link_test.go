package blob

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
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

// The fast devices take turns as the origin of a chain in which the slow device has each position.
func TestSlowForwarderDoesNotDelayFastReceivers(t *testing.T) {
	const deviceCount, blobSize, duration = 5, 60_000, 30 * time.Second
	for _, delay := range []time.Duration{25 * time.Millisecond, 150 * time.Millisecond} {
		for _, load := range []struct{ slowBitsPerSecond, blobsPerSecond int }{{128e3, 2}, {256e3, 2}, {512e3, 6}, {1e6, 6}, {2e6, 6}} {
			runVirtual(t, fmt.Sprintf("%v/%v", delay, load), func(t *testing.T) {
				link := fieldLink
				link.delay, link.maxQueueDelay = delay, time.Minute
				devices := newTestNetwork(t, deviceCount, link, 1)
				slow := devices[deviceCount-1]
				slow.uplink.profile.bitsPerSecond = float64(load.slowBitsPerSecond)
				var fastResults []<-chan fetchResult
				for index := range load.blobsPerSecond * int(duration/time.Second) {
					first := index % (deviceCount - 1)
					chain := slices.Insert(slices.Concat(devices[first:deviceCount-1], devices[:first]), 1+index/4%4, slow)
					ref := chain[0].put(binary.AppendUvarint(makeRandomBytes(blobSize, byte(index)), uint64(index)))
					for position, results := range startChain(chain, ref) {
						if chain[position] != slow {
							fastResults = append(fastResults, results)
						}
					}
					time.Sleep(time.Second / time.Duration(load.blobsPerSecond))
				}
				var longest time.Duration
				for _, results := range fastResults {
					result := <-results
					requireNoError(t, result.err)
					longest = max(longest, result.duration)
				}
				requireAtMost(t, "longest fetch of a fast device", longest, 15*time.Second)
			})
		}
	}
}

// The acknowledgements and polls of its downloads alone keep a queue in the slow device's uplink.
func TestSlowDeviceUploadsWhileItReceives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := fieldLink
		link.maxQueueDelay = time.Minute
		devices := newTestNetwork(t, 3, link, 1)
		slow := devices[2]
		slow.uplink.profile.bitsPerSecond = 220e3
		var ownResults []map[int]<-chan fetchResult
		for index := range 90 {
			first, second := devices[index%2], devices[1-index%2]
			chain := slices.Insert([]*testDevice{first, second}, 1+index/2%2, slow)
			isOwn := index == 9 || index == 11 || index == 40
			if isOwn {
				chain = []*testDevice{slow, first, second}
			}
			if results := startChain(chain, chain[0].put(makeRandomBytes(60_000, byte(index)))); isOwn {
				ownResults = append(ownResults, results)
			}
			time.Sleep(time.Second / 3)
		}
		for _, results := range ownResults {
			first, second := <-results[1], <-results[2]
			requireNoError(t, errors.Join(first.err, second.err))
			requireAtMost(t, "time until a majority has the blob", min(first.duration, second.duration), 25*time.Second)
		}
	})
}
