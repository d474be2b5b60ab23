package transport

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

const testTimeout = 20 * time.Second

type receivedMessage struct {
	Message
	channel Channel
}

// endpoint is a transport on loopback that records what it receives.
type endpoint struct {
	*Transport
	peer       *model.Peer
	messages   chan receivedMessage
	rejections chan error
}

func newInvite() *identity.Invite {
	return identity.NewAdministrator().IssueInvite(identity.FirstGeneration)
}

func startEndpoint(t testing.TB, device *identity.Device, address, link string) *endpoint {
	t.Helper()
	profile, err := ParseLinkProfile(link)
	if err != nil {
		t.Fatal(err)
	}
	e := &endpoint{messages: make(chan receivedMessage, 8192), rejections: make(chan error, 64)}
	incarnation := identity.NewIncarnation()
	e.Transport, err = Listen(Config{
		Device: device, Incarnation: incarnation, ListenAddress: address, Link: profile, Gatekeeper: new(testGatekeeper),
		OnRejected: func(_ netip.AddrPort, reason error) { e.rejections <- reason },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { e.Close() })
	e.peer = &model.Peer{Device: device.ID, Key: device.Key, Incarnation: incarnation, Address: e.LocalAddress().String()}
	for channel := range channelCount {
		e.SetHandler(channel, func(messages []Message) {
			for _, message := range messages {
				e.messages <- receivedMessage{Message{From: message.From, Payload: bytes.Clone(message.Payload)}, channel}
			}
		})
	}
	return e
}

func startDevice(t testing.TB, invite *identity.Invite) *endpoint {
	t.Helper()
	return startEndpoint(t, identity.NewDevice(invite), "127.0.0.1:0", "")
}

func listMembers(endpoints ...*endpoint) []*model.Member {
	var members []*model.Member
	for _, e := range endpoints {
		members = append(members, &model.Member{Peer: *e.peer})
	}
	slices.SortFunc(members, func(a, b *model.Member) int { return a.Device.Compare(b.Device) })
	return members
}

func installView(epoch model.Epoch, endpoints ...*endpoint) {
	for _, e := range endpoints {
		e.SetMembers(epoch, listMembers(endpoints...))
	}
}

func startMemberPair(t testing.TB, link string) (a, b *endpoint) {
	t.Helper()
	invite := newInvite()
	a = startEndpoint(t, identity.NewDevice(invite), "127.0.0.1:0", link)
	b = startEndpoint(t, identity.NewDevice(invite), "127.0.0.1:0", link)
	installView(1, a, b)
	return a, b
}

func (e *endpoint) sendText(to *model.Peer, text string) {
	e.Send(to, Control, []byte(text))
	e.Flush()
}

func (e *endpoint) receiveMessage(t testing.TB) receivedMessage {
	t.Helper()
	select {
	case message := <-e.messages:
		return message
	case <-time.After(testTimeout):
		t.Fatalf("no message within %v; counters: %+v", testTimeout, e.GetCounters())
		return receivedMessage{}
	}
}

func (e *endpoint) expectText(t testing.TB, from *endpoint, expected string) *model.Peer {
	t.Helper()
	message := e.receiveMessage(t)
	if string(message.Payload) != expected || !message.From.IsSameProcess(from.peer) || message.From.Key != from.peer.Key {
		t.Fatalf("received %q from %+v, expected %q from %+v", message.Payload, message.From, expected, from.peer)
	}
	return message.From
}

func (e *endpoint) expectNoMessage(t testing.TB) {
	t.Helper()
	select {
	case message := <-e.messages:
		t.Fatalf("received %q, expected nothing", message.Payload)
	default:
	}
}

func (e *endpoint) waitForDrop(t testing.TB, cause dropCause) {
	t.Helper()
	waitUntil(t, "a drop with cause "+dropCauseNames[cause], func() bool { return e.GetCounters().Drops[dropCauseNames[cause]] > 0 })
}

func (e *endpoint) waitForHandshakes(t testing.TB, count uint64) {
	t.Helper()
	waitUntil(t, "a handshake", func() bool { return e.GetCounters().Handshakes >= count })
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func withAddress(peer *model.Peer, address string) *model.Peer {
	result := *peer
	result.Address = address
	return &result
}

func generatePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(payload)
	return payload
}

// relay forwards datagrams between one client and a target, and records those of the client.
type relay struct {
	connection *net.UDPConn
	mutex      sync.Mutex
	recorded   [][]byte
}

// startRelay drops the client's datagrams whose zero-based index is in droppedIndexes.
func startRelay(t testing.TB, target *endpoint, droppedIndexes ...int) *relay {
	t.Helper()
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	if err := connection.SetReadBuffer(socketBufferSize); err != nil {
		t.Fatal(err)
	}
	r := &relay{connection: connection}
	targetAddress := target.LocalAddress()
	go func() {
		var client netip.AddrPort
		for buffer := make([]byte, 2048); ; {
			size, source, err := connection.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			if source == targetAddress {
				_, _ = connection.WriteToUDPAddrPort(buffer[:size], client)
				continue
			}
			client = source
			r.mutex.Lock()
			isDropped := slices.Contains(droppedIndexes, len(r.recorded))
			r.recorded = append(r.recorded, bytes.Clone(buffer[:size]))
			r.mutex.Unlock()
			if !isDropped {
				_, _ = connection.WriteToUDPAddrPort(buffer[:size], targetAddress)
			}
		}
	}()
	return r
}

func (r *relay) getAddress() string { return r.connection.LocalAddr().String() }

func (r *relay) getRecorded() [][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.recorded)
}

// sendDatagrams sends raw datagrams to e from a new loopback socket, and waits until e has processed them.
func sendDatagrams(t testing.TB, e *endpoint, datagrams ...[]byte) {
	t.Helper()
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(e.LocalAddress()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	// The second marker is read after the handlers of the first one's batch have returned.
	marker := []byte{kindData, WireVersion + 1}
	for _, batch := range [][][]byte{append(slices.Clone(datagrams), marker), {marker}} {
		expected := e.counters.drops[dropWireVersion].Load() + 1
		for _, data := range batch {
			if _, err := connection.Write(data); err != nil {
				t.Fatal(err)
			}
		}
		waitUntil(t, "the marker datagram", func() bool { return e.counters.drops[dropWireVersion].Load() >= expected })
	}
}

func dropEverything(netip.AddrPort) bool { return true }
