package transport

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestMembersNeedNoHandshake(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.sendText(b.peer, "request")
	from := b.expectText(t, a, "request")
	if from.Address != a.peer.Address {
		t.Errorf("source address is %s, expected %s", from.Address, a.peer.Address)
	}
	b.sendText(from, "reply")
	a.expectText(t, b, "reply")
	if sent := a.GetCounters().DatagramsSent + b.GetCounters().DatagramsSent; sent != 2 {
		t.Errorf("sent %d datagrams, expected 2", sent)
	}
}

func TestSmallMessagesShareDatagram(t *testing.T) {
	a, b := startMemberPair(t, "")
	for index := range 10 {
		a.Send(b.peer, Control, fmt.Append(nil, index))
	}
	a.Flush()
	for index := range 10 {
		b.expectText(t, a, fmt.Sprint(index))
	}
	if sent := a.GetCounters().DatagramsSent; sent != 1 {
		t.Errorf("sent %d datagrams, expected 1", sent)
	}
}

func TestRedundantMessageIsSentTwiceAndDeliveredOnce(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.SendRedundantly(b.peer, Control, []byte("redundant"))
	a.Flush()
	a.sendText(b.peer, "single")
	b.expectText(t, a, "redundant")
	b.expectText(t, a, "single")
	if sent := a.GetCounters().DatagramsSent; sent != 3 {
		t.Errorf("sent %d datagrams, expected 3", sent)
	}
}

func TestMessageSizesOnEveryChannel(t *testing.T) {
	a, b := startMemberPair(t, "")
	relay := startRelay(t, b)
	sizes := []int{0, 1, MaxDatagramPayload, MaxDatagramPayload + 1, 2 * fragmentSize, fragmentWindow * fragmentSize, fragmentWindow*fragmentSize + 1, MaxMessageSize}
	for channel := range channelCount {
		for _, size := range sizes {
			payload := generatePayload(size)
			a.Send(withAddress(b.peer, relay.getAddress()), channel, payload)
			a.Flush()
			if message := b.receiveMessage(t); message.channel != channel || !bytes.Equal(message.Payload, payload) {
				t.Fatalf("received %d bytes on channel %d, expected %d on %d", len(message.Payload), message.channel, size, channel)
			}
		}
	}
	plaintext := generatePayload(MaxDatagramPayload)[:16]
	for _, data := range relay.getRecorded() {
		if len(data) > MaxDatagramSize || bytes.Contains(data, plaintext) {
			t.Fatalf("a datagram of %d bytes is too large or contains plaintext", len(data))
		}
	}
	a.Send(b.peer, Control, make([]byte, MaxMessageSize+1))
	a.waitForDrop(t, dropTooLarge)
}

func TestAddressFamilies(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skipf("IPv6 loopback is unavailable: %v", err)
	}
	probe.Close()
	invite := newInvite()
	for _, hosts := range [][3]string{{"::1", "::1", "::1"}, {"", "127.0.0.1", "127.0.0.1"}, {"127.0.0.1", "", "127.0.0.1"}, {"", "", "::1"}} {
		a := startEndpoint(t, identity.NewDevice(invite), net.JoinHostPort(hosts[0], "0"), "")
		b := startEndpoint(t, identity.NewDevice(invite), net.JoinHostPort(hosts[1], "0"), "")
		a.Send(&model.Peer{Address: net.JoinHostPort(hosts[2], fmt.Sprint(b.LocalAddress().Port()))}, Blob, []byte("chunk"))
		a.Flush()
		if from, expected := b.expectText(t, a, "chunk"), net.JoinHostPort(hosts[2], fmt.Sprint(a.LocalAddress().Port())); from.Address != expected {
			t.Errorf("source address is %s, expected %s", from.Address, expected)
		}
	}
}

func TestHostNameLookupDoesNotBlockSend(t *testing.T) {
	a, b := startMemberPair(t, "")
	isReleased := make(chan struct{})
	a.resolver.lookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
		<-isReleased
		return []netip.Addr{netip.IPv6Loopback(), b.LocalAddress().Addr()}, nil
	}
	b.peer.Address = fmt.Sprintf("b.test:%d", b.LocalAddress().Port())
	installView(2, a, b)
	a.sendText(b.peer, "by name")
	close(isReleased)
	b.expectText(t, a, "by name")
}

func TestInvalidAddressDropsMessage(t *testing.T) {
	t.Parallel()
	a := startDevice(t, newInvite())
	for _, address := range []string{"", "no port", "127.0.0.1:65536"} {
		a.sendText(&model.Peer{Address: address}, "lost")
	}
	waitUntil(t, "three dropped messages", func() bool { return a.GetCounters().Drops["handshake_failed"] == 3 })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.pending) != 0 || a.pendingBytes != 0 || a.timer.deadline != 0 {
		t.Errorf("%d handshakes, %d bytes and timer deadline %v remain, expected none", len(a.pending), a.pendingBytes, a.timer.deadline)
	}
}

func TestDropFilterIsOneWayAndReplaceable(t *testing.T) {
	a, b := startMemberPair(t, "")
	a.SetDropFilter(func(destination netip.AddrPort) bool { return destination == b.LocalAddress() })
	a.sendText(b.peer, "filtered")
	a.waitForDrop(t, dropFiltered)
	b.sendText(a.peer, "reverse")
	a.expectText(t, b, "reverse")
	a.SetDropFilter(nil)
	a.sendText(b.peer, "healed")
	b.expectText(t, a, "healed")
}

func TestEmulatedDelayApplies(t *testing.T) {
	a, b := startMemberPair(t, "delay=30ms,jitter=5ms")
	start := time.Now()
	a.sendText(b.peer, "delayed")
	b.expectText(t, a, "delayed")
	if elapsed := time.Since(start); elapsed < 30*time.Millisecond {
		t.Errorf("delay is %v, expected at least 30ms", elapsed)
	}
}

func TestConcurrentUse(t *testing.T) {
	a, b := startMemberPair(t, "")
	const senderCount, messageCount = 4, 25
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			for index := range messageCount {
				a.sendText(b.peer, fmt.Sprint(sender, index))
				a.SetMembers(model.Epoch(index), listMembers(a, b))
			}
		})
	}
	senders.Wait()
	distinct := map[string]bool{}
	for range senderCount * messageCount {
		distinct[string(b.receiveMessage(t).Payload)] = true
	}
	if len(distinct) != senderCount*messageCount {
		t.Errorf("received %d distinct messages, expected %d", len(distinct), senderCount*messageCount)
	}
	if err := a.Close(); err != nil {
		t.Fatal(err)
	}
	a.sendText(b.peer, "after Close")
	sendDatagrams(t, b)
	b.expectNoMessage(t)
}
