package blob

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// All durations in this file are virtual, so they do not depend on the machine.

// maxCopiesPerUpload is one copy with headers (11%), retransmissions and polls.
const maxCopiesPerUpload = 1.25

func requireAtMost[T float64 | time.Duration](t *testing.T, name string, actual, limit T) {
	t.Helper()
	t.Logf("%s = %v", name, actual)
	if actual > limit {
		t.Errorf("%s = %v; expected at most %v", name, actual, limit)
	}
}

func requireErrorIs(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error = %v; expected %v", actual, expected)
	}
}

func runVirtual(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// sampleQueueDelay samples device's uplink until the result is called, which
// returns the sorted samples.
func sampleQueueDelay(device *testDevice) (stop func() []time.Duration) {
	stopped, results := make(chan struct{}), make(chan []time.Duration, 1)
	go func() {
		var samples []time.Duration
		for {
			select {
			case <-stopped:
				slices.Sort(samples)
				results <- samples
				return
			case <-time.After(3 * time.Millisecond):
				samples = append(samples, device.getQueueDelay())
			}
		}
	}()
	return func() []time.Duration {
		close(stopped)
		return <-results
	}
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func TestFetchCopiesEverySize(t *testing.T) {
	lossy := fieldLink
	lossy.loss = 0.1
	for _, size := range []int{0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 64 * chunkSize, minCompressedSize, maxSmallBlobSize + 1} {
		runVirtual(t, fmt.Sprint(size), func(t *testing.T) {
			devices := newTestNetwork(t, 3, lossy, uint64(size))
			for _, data := range [][]byte{makeRandomBytes(size, 1), makeProgramBytes(size, 1)} {
				ref := devices[0].put(data)
				waitForChain(t, devices, ref, startChain(devices, ref))
			}
		})
	}
}

func TestChainUploadsOnceWithoutStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 9, fieldLink, 1)
		ref := devices[0].put(makeRandomBytes(MaxSize, 1))
		stopSampling := sampleQueueDelay(devices[0])
		requireAtMost(t, "duration", waitForChain(t, devices, ref, startChain(devices, ref)), 6*time.Second)
		delays := stopSampling()
		requireAtMost(t, "median queue delay", getPercentile(delays, 50), 20*time.Millisecond)
		requireAtMost(t, "largest queue delay", getPercentile(delays, 100), 100*time.Millisecond)
		for i, device := range devices {
			requireAtMost(t, fmt.Sprint("copies sent by device ", i), device.countCopiesSent(ref), maxCopiesPerUpload)
		}
	})
}

func TestChainWaitsForLateDevices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 5, fieldLink, 1)
		ref := devices[0].put(makeRandomBytes(1<<20, 1))
		results := startChain(devices, ref, 1)
		time.Sleep(200 * time.Millisecond)
		results[1] = devices[1].startFetch(ref, listChainSources(devices, 1)...)
		waitForChain(t, devices, ref, results)
		requireAtMost(t, "copies sent by the origin", devices[0].countCopiesSent(ref), maxCopiesPerUpload)
	})
}

func TestChainBypassesDevices(t *testing.T) {
	slowDownlink := &bottleneck{profile: linkProfile{bitsPerSecond: 1e6, maxQueueDelay: time.Second}}
	disconnect := func(device *testDevice) { device.isDown = true }
	for _, test := range []struct {
		name        string
		indexes     []int
		after       time.Duration
		fault       func(device *testDevice)
		maxDuration time.Duration
	}{
		{"dead head", []int{1}, 0, disconnect, 4 * time.Second},
		{"three dead", []int{1, 3, 4}, 0, disconnect, 4 * time.Second},
		{"head dies", []int{1}, time.Second, disconnect, 4 * time.Second},
		{"middle dies", []int{3}, time.Second, disconnect, 4 * time.Second},
		{"slow uplink", []int{3}, 0, func(device *testDevice) { device.uplink.profile.bitsPerSecond = 1e6 }, 6 * time.Second},
		{"slow downlink", []int{3}, 0, func(device *testDevice) { device.downlink = slowDownlink }, 8 * time.Second},
	} {
		runVirtual(t, test.name, func(t *testing.T) {
			devices := newTestNetwork(t, 7, fieldLink, 1)
			ref := devices[0].put(makeRandomBytes(4<<20, 1))
			results := startChain(devices, ref)
			time.Sleep(test.after)
			for _, index := range test.indexes {
				devices[index].configure(func() { test.fault(devices[index]) })
				delete(results, index)
			}
			requireAtMost(t, "duration", waitForChain(t, devices, ref, results), test.maxDuration)
			requireAtMost(t, "copies sent by the origin", devices[0].countCopiesSent(ref), 1.4)
		})
	}
}

func TestChainSurvivesSlowOriginWithoutMultiplyingItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 7, fieldLink, 1)
		devices[0].uplink.profile.bitsPerSecond = 2e6
		ref := devices[0].put(makeRandomBytes(4<<20, 1))
		waitForChain(t, devices, ref, startChain(devices, ref))
		requireAtMost(t, "copies sent by the origin", devices[0].countCopiesSent(ref), 1.4)
	})
}

func TestChainFindsHolderWhenOriginIsDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 8, fieldLink, 1)
		devices[0].disconnect()
		ref := devices[5].put(makeRandomBytes(1<<20, 1))
		requireAtMost(t, "duration", waitForChain(t, devices, ref, startChain(devices, ref)), 3500*time.Millisecond)
	})
}

func TestFetchResumesFromAnotherHolder(t *testing.T) {
	for name, data := range map[string][]byte{"plain": makeRandomBytes(2<<20, 1), "compressed": makeProgramBytes(MaxSize, 1)} {
		runVirtual(t, name, func(t *testing.T) {
			devices := newTestNetwork(t, 3, fieldLink, 1)
			ref := devices[0].put(data)
			devices[1].put(data)
			source, err := openStream(devices[0].store, ref)
			requireNoError(t, err)
			source.close()
			wireRef := model.BlobRef{Size: source.id.size}

			pending := devices[2].startFetch(ref, devices[0], devices[1])
			for devices[0].countCopiesSent(wireRef) < 0.7 {
				time.Sleep(time.Millisecond)
			}
			devices[0].disconnect()
			devices[2].waitForBlob(ref, pending)
			requireAtMost(t, "copies sent by the second holder", devices[1].countCopiesSent(wireRef), 0.55)
		})
	}
}

func TestFetchRestartsWhenHolderEncodesDifferently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 4, fieldLink, 1)
		data := makeProgramBytes(4<<20, 1)
		ref := devices[0].put(data)
		devices[1].put(data)
		// Without a temporary directory, device 1 serves the blob uncompressed.
		requireNoError(t, os.Remove(devices[1].store.GetTemporaryDirectory()))
		first, second := devices[2].startFetch(ref, devices[0], devices[1]), devices[3].startFetch(ref, devices[2])
		time.Sleep(200 * time.Millisecond)
		devices[0].disconnect()
		devices[2].waitForBlob(ref, first)
		devices[3].waitForBlob(ref, second)
		if copies := devices[1].countCopiesSent(ref); copies < 1 {
			t.Errorf("device 1 sent %v copies; expected a whole uncompressed one", copies)
		}
		requireNoError(t, os.Mkdir(devices[1].store.GetTemporaryDirectory(), 0o700))
	})
}

func TestFetchFailsInBoundedTime(t *testing.T) {
	for name, prepare := range map[string]func(origin *testDevice, data []byte){
		"no device has the blob": func(*testDevice, []byte) {},
		"only holder dies": func(origin *testDevice, data []byte) {
			origin.put(data)
			time.AfterFunc(300*time.Millisecond, origin.disconnect)
		},
	} {
		runVirtual(t, name, func(t *testing.T) {
			devices := newTestNetwork(t, 8, fieldLink, 1)
			data := makeRandomBytes(2<<20, 1)
			prepare(devices[0], data)
			for i, pending := range startChain(devices, model.MakeBlobRef(data)) {
				result := <-pending
				requireErrorIs(t, result.err, ErrUnavailable)
				requireAtMost(t, "duration", result.duration, 6*time.Second)
				synctest.Wait() // the event loop deletes the stream after it reports the failure
				requireNoTemporaryFiles(t, devices[i].store)
			}
		})
	}
}

func TestFetchFailsWhenChunksNeverArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 2, fieldLink, 1)
		devices[0].modify = func(payload []byte) {
			if len(payload) == maxMessageSize {
				payload[0] = 0
			}
		}
		result := <-devices[1].startFetch(devices[0].put(makeRandomBytes(100*chunkSize, 1)), devices[0])
		requireErrorIs(t, result.err, ErrUnavailable)
		requireAtMost(t, "duration", result.duration, 6*time.Second)
	})
}

func TestFetchRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 2, fieldLink, 1)
		missing := model.MakeBlobRef([]byte("missing"))
		requireErrorIs(t, (<-devices[1].startFetch(missing)).err, ErrUnavailable)
		requireErrorIs(t, (<-devices[1].startFetch(model.BlobRef{Size: MaxSize + 1}, devices[0])).err, ErrTooLarge)

		pending := devices[1].startFetch(missing, devices[0])
		devices[1].exchange.pendingCount.Add(maxPendingFetches - 1)
		requireErrorIs(t, (<-devices[1].startFetch(missing, devices[0])).err, ErrOverloaded)
		devices[1].exchange.Close()
		requireErrorIs(t, (<-pending).err, ErrClosed)
		requireErrorIs(t, (<-devices[1].startFetch(missing, devices[0])).err, ErrClosed)
	})
}

func TestConcurrentFetchesOfProgramCrossLinkOnceCompressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 2, fieldLink, 1)
		ref := devices[0].put(makeProgramBytes(2<<20, 1))
		var results []<-chan fetchResult
		for range 2000 {
			results = append(results, devices[1].startFetch(ref, devices[0]))
			time.Sleep(500 * time.Microsecond)
		}
		devices[1].waitForBlob(ref, results[0])
		for _, pending := range results[1:] {
			requireNoError(t, (<-pending).err)
		}
		requireAtMost(t, "copies sent", devices[0].countCopiesSent(ref), 0.3)
	})
}

func TestLateFetchAddsItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, maxSourceCount+2, fieldLink, 1)
		receiver, holder := devices[0], devices[1]
		ref := holder.put(makeRandomBytes(10000, 1))
		early := receiver.startFetch(ref, devices[2:]...)
		time.Sleep(unavailablePolls*pollInterval - time.Millisecond)
		receiver.waitForBlob(ref, receiver.startFetch(ref, holder))
		requireErrorIs(t, (<-early).err, ErrUnavailable)
	})
}

func TestCorruptFileIsNotServedAndIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 3, fieldLink, 1)
		data := makeRandomBytes(1<<20, 1)
		ref := devices[0].put(data)
		devices[1].put(data)
		flipBit(t, devices[0].store, ref)
		devices[2].waitForBlob(ref, devices[2].startFetch(ref, devices[0], devices[1]))
		requireAtMost(t, "copies sent by the corrupt holder", devices[0].countCopiesSent(ref), 0.002)
		if devices[0].store.Has(ref) {
			t.Fatal("Has = true for a corrupt file")
		}
		devices[0].waitForBlob(ref, devices[0].startFetch(ref, devices[1]))
	})
}

func TestCorruptStreamIsNotStored(t *testing.T) {
	for name, data := range map[string][]byte{"plain": makeRandomBytes(100000, 1), "compressed": makeProgramBytes(100000, 1)} {
		runVirtual(t, name, func(t *testing.T) {
			devices := newTestNetwork(t, 3, fieldLink, 1)
			ref := devices[0].put(data)
			devices[1].put(data)
			devices[0].modify = func(payload []byte) {
				if len(payload) == maxMessageSize {
					payload[500] ^= 1
				}
			}
			requireErrorIs(t, (<-devices[2].startFetch(ref, devices[0])).err, ErrCorrupt)
			if _, isFound := devices[2].store.Lookup(ref.Digest); isFound {
				t.Fatal("the receiver stored a corrupt stream")
			}
			devices[2].waitForBlob(ref, devices[2].startFetch(ref, devices[0], devices[1]))
		})
	}
}

func TestFetchVerifiesFilesOfEarlierProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 2, fieldLink, 1)
		device, data := devices[1], makeRandomBytes(100000, 1)
		intact, truncated := device.put([]byte("intact")), device.put(data)
		devices[0].put(data)
		path, err := device.store.GetPath(truncated)
		requireNoError(t, err)
		requireNoError(t, os.Truncate(path, 100))
		device.exchange.Close()
		device.store = openTestStore(t, device.directory)
		device.exchange = NewExchange(device.store, device, ExchangeOptions{})

		device.waitForBlob(intact, device.startFetch(intact))
		device.waitForBlob(truncated, device.startFetch(truncated, devices[0]))
	})
}

func TestQueuedBlobsInBothDirectionsFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Devices 1 and 2 forward to each other, with more blobs than slots, queued in opposite orders.
		devices := newTestNetwork(t, 3, fieldLink, 1)
		var refs []model.BlobRef
		for i := range maxActiveDownloads + 6 {
			refs = append(refs, devices[0].put(makeRandomBytes(maxSmallBlobSize+1, byte(i))))
		}
		stopSampling := sampleQueueDelay(devices[0])
		var results []<-chan fetchResult
		for i := range refs {
			for receiver, index := range map[int]int{1: i, 2: len(refs) - 1 - i} {
				sources := []*testDevice{devices[3-receiver], devices[0]}
				if index%2 == receiver%2 {
					slices.Reverse(sources)
				}
				results = append(results, devices[receiver].startFetch(refs[index], sources...))
			}
		}
		time.Sleep(time.Second)
		small := devices[0].put(makeRandomBytes(40000, 1))
		requireAtMost(t, "duration of a small blob", devices[1].waitForBlob(small, devices[1].startFetch(small, devices[0])), 600*time.Millisecond)
		for _, pending := range results {
			requireNoError(t, (<-pending).err)
		}
		requireAtMost(t, "p99 queue delay", getPercentile(stopSampling(), 99), 150*time.Millisecond)
	})
}

func TestUploadAdaptsToLink(t *testing.T) {
	shallow, lossy, distant := fieldLink, fieldLink, fieldLink
	shallow.maxQueueDelay, lossy.loss, distant.delay = 3*time.Millisecond, 0.1, 300*time.Millisecond
	for _, test := range []struct {
		name        string
		profile     linkProfile
		maxDuration time.Duration
	}{
		{"2 Mbit/s", fieldLink.withRate(2e6), 21 * time.Second},
		{"100 Mbit/s", fieldLink.withRate(100e6), 1200 * time.Millisecond},
		{"shallow buffer", shallow, 5 * time.Second},
		{"10% loss", lossy, 3500 * time.Millisecond},
		{"600 ms round trip", distant, 10 * time.Second},
	} {
		runVirtual(t, test.name, func(t *testing.T) {
			devices := newTestNetwork(t, 2, test.profile, 1)
			ref := devices[0].put(makeRandomBytes(4<<20, 1))
			stopSampling := sampleQueueDelay(devices[0])
			requireAtMost(t, "duration", devices[1].waitForBlob(ref, devices[1].startFetch(ref, devices[0])), test.maxDuration)
			requireAtMost(t, "median queue delay", getPercentile(stopSampling(), 50), 40*time.Millisecond)
			requireAtMost(t, "copies sent", devices[0].countCopiesSent(ref), 1.4)
		})
	}
}

func TestSlowReceiversInUploadQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 4, fieldLink, 1)
		origin, fast := devices[0], devices[1]
		occupySlots := func(slow *testDevice, seed int) {
			slow.configure(func() {
				slow.downlink = &bottleneck{profile: linkProfile{bitsPerSecond: 2e6, maxQueueDelay: time.Second}}
			})
			for i := range maxSendingLarge {
				slow.startFetch(origin.put(makeRandomBytes(3<<20, byte(seed+i))), origin)
			}
			time.Sleep(time.Second)
		}
		occupySlots(devices[2], 0)
		ref := origin.put(makeRandomBytes(1<<20, 100))
		requireAtMost(t, "duration beside one slow receiver", fast.waitForBlob(ref, fast.startFetch(ref, origin)), 2*time.Second)

		occupySlots(devices[3], 50)
		fast.configure(func() { fast.sentBytes = 0 })
		ref = origin.put(makeRandomBytes(1<<20, 101))
		pending := fast.startFetch(ref, origin)
		time.Sleep(15 * time.Second)
		requireNoTemporaryFiles(t, fast.store) // no chunk has arrived
		requireAtMost(t, "polls sent in 15 s", fast.countCopiesSent(model.BlobRef{Size: requestHeaderSize + datagramOverhead}), 60)
		devices[2].disconnect()
		fast.waitForBlob(ref, pending)
	})
}

// TestChainSurvivesRandomOutages cuts off receivers for random intervals. Every
// other receiver must get the blob from one Fetch call, and these from a second.
func TestChainSurvivesRandomOutages(t *testing.T) {
	for seed := range uint64(20) {
		runVirtual(t, fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
			profile := fieldLink.withRate(2e6 + random.Float64()*8e6)
			profile.loss, profile.jitter = random.Float64()*0.08, drawDuration(30*time.Millisecond)
			devices := newTestNetwork(t, 8, profile, seed)
			ref := devices[0].put(makeRandomBytes(1+random.IntN(1<<20), 1))
			results := startChain(devices, ref)
			interrupted := map[int]<-chan fetchResult{}
			for _, offset := range random.Perm(7)[:3] {
				index, start := offset+1, drawDuration(time.Second)
				device := devices[index]
				time.AfterFunc(start, device.disconnect)
				time.AfterFunc(start+1+drawDuration(5*time.Second), func() { device.configure(func() { device.isDown = false }) })
				interrupted[index] = results[index]
				delete(results, index)
			}
			waitForChain(t, devices, ref, results)
			time.Sleep(6 * time.Second)
			for _, pending := range interrupted {
				<-pending
			}
			waitForChain(t, devices, ref, startChain(devices, ref))
		})
	}
}

func TestEarlierUploadKeepsItsShareOfBottleneck(t *testing.T) {
	for name, secondSender := range map[string]int{"one sender": 0, "two senders": 1} {
		runVirtual(t, name, func(t *testing.T) {
			devices := newTestNetwork(t, 4, fieldLink, 1)
			devices[1].uplink = devices[0].uplink
			first, second := devices[0].put(makeRandomBytes(4<<20, 1)), devices[secondSender].put(makeRandomBytes(MaxSize, 2))
			pending := devices[2].startFetch(first, devices[0])
			time.Sleep(500 * time.Millisecond)
			devices[3].startFetch(second, devices[secondSender])
			// Alone it takes 2.1 s, with half of the link 3.7 s, and starved 5.8 s.
			requireAtMost(t, "duration of the earlier upload", devices[2].waitForBlob(first, pending), 5*time.Second)
		})
	}
}
