package blob

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const fieldLinkText = "delay=25ms,jitter=5ms,loss=1%,rate=20mbit"

// socketDevice is an exchange on a real transport on loopback.
type socketDevice struct {
	peer      model.Peer
	transport *transport.Transport
	store     *Store
	exchange  *Exchange
}

func startSocketDevices(tb testing.TB, deviceCount int, link string) []*socketDevice {
	profile, err := transport.ParseLinkProfile(link)
	requireNoError(tb, err)
	invite := identity.NewAdministrator().IssueInvite(identity.FirstGeneration)
	var devices []*socketDevice
	var members []*model.Member
	for range deviceCount {
		keys, incarnation := identity.NewDevice(invite), identity.NewIncarnation()
		device := &socketDevice{store: openTestStore(tb, tb.TempDir())}
		device.transport, err = transport.Listen(transport.Config{Device: keys, Incarnation: incarnation, ListenAddress: "127.0.0.1:0", Link: profile})
		requireNoError(tb, err)
		device.peer = model.Peer{Device: keys.ID, Key: keys.Key, Incarnation: incarnation, Address: device.transport.LocalAddress().String()}
		device.exchange = NewTransportExchange(device.store, device.transport, ExchangeOptions{})
		tb.Cleanup(func() {
			device.exchange.Close()
			requireNoError(tb, device.transport.Close())
		})
		devices, members = append(devices, device), append(members, &model.Member{Peer: device.peer})
	}
	slices.SortFunc(members, func(a, b *model.Member) int { return a.Device.Compare(b.Device) })
	for _, device := range devices {
		device.transport.SetMembers(1, members)
	}
	return devices
}

// copyAlongChain copies refs from devices[0] to all others and returns the duration.
func copyAlongChain(tb testing.TB, devices []*socketDevice, refs ...model.BlobRef) time.Duration {
	peers := make([]model.Peer, len(devices))
	for i, device := range devices {
		peers[i] = device.peer
	}
	start := time.Now()
	var results []<-chan fetchResult
	for _, ref := range refs {
		for i := 1; i < len(devices); i++ {
			results = append(results, startFetch(devices[i].exchange, ref, listChainSources(peers, i)))
		}
	}
	for _, pending := range results {
		requireNoError(tb, (<-pending).err)
	}
	return time.Since(start)
}

func TestChainOverSockets(t *testing.T) {
	devices := startSocketDevices(t, 4, "delay=1ms,jitter=1ms,loss=1%")
	for _, data := range [][]byte{makeRandomBytes(1<<20, 1), makeProgramBytes(1<<20, 1)} {
		ref := putBytes(t, devices[0].store, data)
		copyAlongChain(t, devices, ref)
		for i, device := range devices {
			if !slices.Equal(readBlob(t, device.store, ref), data) {
				t.Errorf("device %d stored other content", i)
			}
		}
	}
}

// sampleControlDelay sends a control message from sender to receiver every 10 ms
// until the result is called, which returns the sorted one-way delays.
func sampleControlDelay(sender, receiver *socketDevice) (stop func() []time.Duration) {
	start, stopped, arrivals := time.Now(), make(chan struct{}), make(chan time.Duration, 1<<16)
	receiver.transport.SetHandler(transport.Control, func(messages []transport.Message) {
		for _, message := range messages {
			arrivals <- time.Since(start) - time.Duration(byteOrder.Uint64(message.Payload))
		}
	})
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(10 * time.Millisecond):
				sender.transport.Send(&receiver.peer, transport.Control, byteOrder.AppendUint64(nil, uint64(time.Since(start))))
				sender.transport.Flush()
			}
		}
	}()
	return func() []time.Duration {
		close(stopped)
		delays := []time.Duration{<-arrivals}
		for len(arrivals) > 0 {
			delays = append(delays, <-arrivals)
		}
		slices.Sort(delays)
		return delays
	}
}

// BenchmarkChain measures 8 MiB of new random bytes, from the first Fetch call
// until the last receiver has synced them.
func BenchmarkChain(b *testing.B) {
	for _, link := range []struct{ name, text string }{{"field", fieldLinkText}, {"loopback", ""}} {
		for _, receiverCount := range []int{1, 8} {
			b.Run(fmt.Sprintf("%s/receivers=%d", link.name, receiverCount), func(b *testing.B) {
				devices := startSocketDevices(b, receiverCount+1, link.text)
				var durations []time.Duration
				stopSampling := func() []time.Duration { return nil }
				if link.text != "" {
					stopSampling = sampleControlDelay(devices[0], devices[1])
				}
				for b.Loop() {
					b.StopTimer()
					ref := putBytes(b, devices[0].store, makeRandomBytes(MaxSize, byte(len(durations))))
					b.StartTimer()
					durations = append(durations, copyAlongChain(b, devices, ref))
				}
				if delays := stopSampling(); delays != nil {
					b.ReportMetric(getPercentile(delays, 99).Seconds()*1000, "control-p99-ms")
				}
				b.SetBytes(MaxSize)
				b.ReportMetric(slices.Max(durations).Seconds(), "worst-s")
				b.ReportMetric(float64(devices[0].transport.GetCounters().BytesSent)/MaxSize/float64(len(durations)), "origin-copies")
			})
		}
	}
}

// BenchmarkQueuedBlobs fetches 200 blobs of 8 MiB at once, and reports the memory
// that the runtime has obtained for sender and receiver together.
func BenchmarkQueuedBlobs(b *testing.B) {
	data := makeRandomBytes(MaxSize, 1)
	for b.Loop() {
		b.StopTimer()
		devices := startSocketDevices(b, 2, "")
		refs := make([]model.BlobRef, 200)
		for i := range refs {
			data[0] = byte(i)
			refs[i] = putBytes(b, devices[0].store, data)
		}
		b.SetBytes(int64(len(refs)) * MaxSize)
		b.StartTimer()
		copyAlongChain(b, devices, refs...)
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.Sys)/(1<<20), "process-MiB")
}

func BenchmarkHas(b *testing.B) {
	store := openTestStore(b, b.TempDir())
	ref := putBytes(b, store, []byte{1})
	for b.Loop() {
		store.Has(ref)
	}
}
