package blob

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// datagramOverhead is the bytes of the IPv6, UDP and transport headers.
const datagramOverhead = 48 + 61

// linkProfile shapes what one device sends.
type linkProfile struct {
	delay, jitter time.Duration
	loss          float64
	bitsPerSecond float64
	maxQueueDelay time.Duration
}

var fieldLink = linkProfile{delay: 25 * time.Millisecond, jitter: 5 * time.Millisecond, loss: 0.01, bitsPerSecond: 20e6, maxQueueDelay: time.Second}

func (p linkProfile) withRate(bitsPerSecond float64) linkProfile {
	p.bitsPerSecond = bitsPerSecond
	return p
}

// bottleneck is a drop-tail queue in front of a link.
type bottleneck struct {
	profile   linkProfile
	busyUntil time.Time
}

// testNetwork connects devices in memory. Inside a synctest bubble it runs in virtual time.
type testNetwork struct {
	tb      testing.TB
	mutex   sync.Mutex
	devices []*testDevice
}

type testDevice struct {
	network   *testNetwork
	peer      model.Peer
	directory string
	store     *Store
	exchange  *Exchange

	// network.mutex guards the remaining fields.
	// random draws the loss and jitter of what this device sends. With one generator for all devices, the
	// scheduler would decide which draw each of two simultaneous datagrams gets, and seed would not fix the run.
	random   *rand.Rand
	uplink   *bottleneck
	downlink *bottleneck // nil is unlimited
	isDown   bool
	// dropsSentChunks and dropsReceivedChunks model a path MTU below the size of a chunk.
	dropsSentChunks, dropsReceivedChunks bool
	modify                               func(payload []byte) // applied to each sent datagram
	sentBytes                            int
}

// newTestNetwork returns deviceCount devices whose uplinks have profile.
func newTestNetwork(tb testing.TB, deviceCount int, profile linkProfile, seed uint64) []*testDevice {
	network := &testNetwork{tb: tb}
	for i := range deviceCount {
		device := &testDevice{network: network, directory: tb.TempDir(), uplink: &bottleneck{profile: profile}, random: rand.New(rand.NewPCG(seed, uint64(i)))}
		device.peer.Device[0] = byte(i)
		device.store = openTestStore(tb, device.directory)
		device.exchange = NewExchange(device.store, device, ExchangeOptions{})
		network.devices = append(network.devices, device)
	}
	tb.Cleanup(func() {
		for _, device := range network.devices {
			device.exchange.Close()
			requireNoTemporaryFiles(tb, device.store)
		}
	})
	return network.devices
}

// transmit returns the arrival time of size bytes that enter b at start.
func (b *bottleneck) transmit(start time.Time, size int, random *rand.Rand) (arrival time.Time, isDelivered bool) {
	queueDelay := max(b.busyUntil.Sub(start), 0)
	if queueDelay > b.profile.maxQueueDelay {
		return time.Time{}, false
	}
	b.busyUntil = start.Add(queueDelay + time.Duration(float64(size*8)/b.profile.bitsPerSecond*float64(time.Second)))
	jitter := time.Duration(random.Float64() * float64(b.profile.jitter))
	return b.busyUntil.Add(b.profile.delay + jitter), random.Float64() >= b.profile.loss
}

func (d *testDevice) SendBlobDatagram(to *model.Peer, payload []byte) {
	d.network.mutex.Lock()
	defer d.network.mutex.Unlock()
	if len(payload) > maxMessageSize {
		d.network.tb.Errorf("sent %d bytes; the limit is %d", len(payload), maxMessageSize)
	}
	receiver, size := d.network.devices[to.Device[0]], len(payload)+datagramOverhead
	d.sentBytes += size
	arrival, isDelivered := d.uplink.transmit(time.Now(), size, d.random)
	if isDelivered && receiver.downlink != nil {
		arrival, isDelivered = receiver.downlink.transmit(arrival, size, d.random)
	}
	if !isDelivered || d.isDown || receiver.isDown || len(payload) > chunkSize && (d.dropsSentChunks || receiver.dropsReceivedChunks) {
		return
	}
	payload = slices.Clone(payload)
	if d.modify != nil {
		d.modify(payload)
	}
	exchange := receiver.exchange
	time.AfterFunc(time.Until(arrival), func() { exchange.HandleDatagram(&d.peer, payload) })
}

func (d *testDevice) Flush() {}

// configure runs change under the network's lock.
func (d *testDevice) configure(change func()) {
	d.network.mutex.Lock()
	defer d.network.mutex.Unlock()
	change()
}

func (d *testDevice) disconnect() { d.configure(func() { d.isDown = true }) }

// countCopiesSent returns the bytes that d has sent, headers included, in units of ref's size.
func (d *testDevice) countCopiesSent(ref model.BlobRef) (copies float64) {
	d.configure(func() { copies = float64(d.sentBytes) / float64(ref.Size) })
	return copies
}

// getQueueDelay returns how long a control message of d would wait for the uplink.
func (d *testDevice) getQueueDelay() (delay time.Duration) {
	d.configure(func() { delay = max(time.Until(d.uplink.busyUntil), 0) })
	return delay
}

func (d *testDevice) put(data []byte) model.BlobRef { return putBytes(d.network.tb, d.store, data) }

type fetchResult struct {
	err      error
	duration time.Duration
}

func startFetch(exchange *Exchange, ref model.BlobRef, sources []model.Peer) <-chan fetchResult {
	start, results := time.Now(), make(chan fetchResult, 1)
	exchange.Fetch([]model.BlobRef{ref}, sources, Foreground, func(err error) { results <- fetchResult{err, time.Since(start)} })
	return results
}

func (d *testDevice) startFetch(ref model.BlobRef, sources ...*testDevice) <-chan fetchResult {
	peers := make([]model.Peer, len(sources))
	for i, source := range sources {
		peers[i] = source.peer
	}
	return startFetch(d.exchange, ref, peers)
}

// listChainSources returns the sources of chain[index] when chain[0] is the
// origin: the predecessors, nearest first, and then the successors.
func listChainSources[T any](chain []T, index int) []T {
	sources := slices.Clone(chain[:index])
	slices.Reverse(sources)
	return append(sources, chain[index+1:]...)
}

// startChain makes every device but the origin devices[0] and the skipped indexes fetch ref.
func startChain(devices []*testDevice, ref model.BlobRef, skipped ...int) map[int]<-chan fetchResult {
	results := map[int]<-chan fetchResult{}
	for i := 1; i < len(devices); i++ {
		if !slices.Contains(skipped, i) {
			results[i] = devices[i].startFetch(ref, listChainSources(devices, i)...)
		}
	}
	return results
}

// waitForChain requires every fetch to store ref, and returns the longest duration.
func waitForChain(tb testing.TB, devices []*testDevice, ref model.BlobRef, results map[int]<-chan fetchResult) (longest time.Duration) {
	tb.Helper()
	for i, pending := range results {
		longest = max(longest, devices[i].waitForBlob(ref, pending))
	}
	return longest
}

// waitForBlob requires the fetch to store ref, and returns its duration.
func (d *testDevice) waitForBlob(ref model.BlobRef, pending <-chan fetchResult) time.Duration {
	tb := d.network.tb
	tb.Helper()
	result := <-pending
	if result.err != nil {
		tb.Fatalf("device %d: %v", d.peer.Device[0], result.err)
	}
	if actual := model.MakeBlobRef(readBlob(tb, d.store, ref)); actual != ref || !d.store.Has(ref) {
		tb.Fatalf("device %d stored %v with Has = %v; expected %v", d.peer.Device[0], actual, d.store.Has(ref), ref)
	}
	return result.duration
}

func openTestStore(tb testing.TB, directory string) *Store {
	tb.Helper()
	store, err := OpenStore(directory, StoreOptions{})
	requireNoError(tb, err)
	return store
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func requireNoTemporaryFiles(tb testing.TB, store *Store) {
	tb.Helper()
	files, err := os.ReadDir(store.GetTemporaryDirectory())
	if err != nil || len(files) > 0 {
		tb.Errorf("temporary files = %v, error = %v; expected none", files, err)
	}
}

func putBytes(tb testing.TB, store *Store, data []byte) model.BlobRef {
	tb.Helper()
	ref, err := store.Put(bytes.NewReader(data), MaxSize)
	requireNoError(tb, err)
	return ref
}

func readBlob(tb testing.TB, store *Store, ref model.BlobRef) []byte {
	tb.Helper()
	file, err := store.Open(ref)
	requireNoError(tb, err)
	data, err := io.ReadAll(file)
	requireNoError(tb, err)
	requireNoError(tb, file.Close())
	return data
}

// flipBit corrupts the stored file of ref.
func flipBit(tb testing.TB, store *Store, ref model.BlobRef) {
	tb.Helper()
	path, err := store.GetPath(ref)
	requireNoError(tb, err)
	data := readBlob(tb, store, ref)
	data[len(data)/2] ^= 1
	requireNoError(tb, os.WriteFile(path, data, 0o600))
}

func makeRandomBytes(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// makeProgramBytes returns data with the WebAssembly magic that compresses to less than half.
func makeProgramBytes(size int, seed byte) []byte {
	data, random := []byte(wasmMagic), rand.New(rand.NewPCG(uint64(seed), 0))
	for len(data) < size {
		data = fmt.Appendf(data, "local.get %d i32.add ", random.IntN(1000))
	}
	return data[:size]
}
