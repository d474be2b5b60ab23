package transport

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// startEchoPair returns a client whose server answers every message with one byte.
func startEchoPair(b *testing.B, link string) (client, server *endpoint, replies chan int) {
	client, server = startMemberPair(b, link)
	replies = make(chan int, 1024)
	reply := []byte{1}
	server.SetHandler(Control, func(messages []Message) {
		for _, message := range messages {
			server.Send(message.From, Control, reply)
		}
		server.Flush()
	})
	client.SetHandler(Control, func(messages []Message) { replies <- len(messages) })
	return client, server, replies
}

// BenchmarkRequests measures both ends; one operation is one request and its reply.
func BenchmarkRequests(b *testing.B) {
	for _, test := range []struct{ size, batchSize int }{{200, 1}, {200, 32}, {1100, 32}, {1300, 16}, {16 << 10, 1}, {MaxMessageSize, 1}} {
		b.Run(fmt.Sprintf("size=%d/batch=%d", test.size, test.batchSize), func(b *testing.B) {
			client, server, replies := startEchoPair(b, "")
			payload := make([]byte, test.size)
			b.SetBytes(int64(test.size))
			b.ReportAllocs()
			outstanding := 0
			for b.Loop() {
				client.Send(server.peer, Control, payload)
				outstanding++
				if outstanding == test.batchSize {
					client.Flush()
					for outstanding > 0 {
						outstanding -= <-replies
					}
				}
			}
		})
	}
}

// BenchmarkFieldLinkDelivery reports the one-way latency of 8 KiB messages at 1% loss.
func BenchmarkFieldLinkDelivery(b *testing.B) {
	sender, receiver := startMemberPair(b, fieldLink)
	payload := make([]byte, 8<<10)
	latencies := make([]time.Duration, 0, b.N)
	start := time.Now()
	receiver.SetHandler(Control, func(messages []Message) {
		for _, message := range messages {
			latencies = append(latencies, time.Since(start)-time.Duration(binary.BigEndian.Uint64(message.Payload)))
		}
	})
	for range b.N {
		binary.BigEndian.PutUint64(payload, uint64(time.Since(start)))
		sender.Send(receiver.peer, Control, payload)
		sender.Flush()
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(time.Second)
	receiver.Close()
	slices.Sort(latencies)
	for _, percentile := range []int{50, 95, 99} {
		b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1e3, fmt.Sprintf("p%d-ms", percentile))
	}
	b.ReportMetric(float64(b.N-len(latencies)), "lost")
	b.ReportMetric(float64(sender.GetCounters().DatagramsSent)/float64(b.N), "datagrams/op")
	b.ReportMetric(float64(sender.GetCounters().FragmentsRetransmitted)/float64(b.N), "retransmissions/op")
}

func generateMembers(self *endpoint, count int) []*model.Member {
	invite, members := newInvite(), listMembers(self)
	for range count {
		device := identity.NewDevice(invite)
		members = append(members, &model.Member{Peer: model.Peer{Device: device.ID, Key: device.Key, Incarnation: 1, Address: self.peer.Address}})
	}
	slices.SortFunc(members, func(a, b *model.Member) int { return a.Device.Compare(b.Device) })
	return members
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // the second cycle empties packetPool
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkFirstContact reports the time and the retained memory for each of 1,000 members.
func BenchmarkFirstContact(b *testing.B) {
	const peerCount = 1000
	e := startDevice(b, newInvite())
	e.SetDropFilter(dropEverything)
	members := generateMembers(e, peerCount)
	e.SetMembers(1, members)
	before := measureHeapBytes()
	for b.Loop() {
		e.dropAllSessions()
		for _, member := range members {
			if member.Device != e.peer.Device {
				e.sendText(&member.Peer, "first")
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*peerCount), "µs/peer")
	for _, s := range e.sessions {
		e.recordReceipt(s, 0, route{remote: e.LocalAddress()}, e.clock.now())
	}
	b.ReportMetric((measureHeapBytes()-before)/peerCount, "B/peer")
}

func BenchmarkSetMembers(b *testing.B) {
	e := startDevice(b, newInvite())
	members := generateMembers(e, 4000)
	for b.Loop() {
		e.SetMembers(1, members)
	}
}

// BenchmarkHandshake measures both ends of a handshake between strangers, and one message.
func BenchmarkHandshake(b *testing.B) {
	invite := newInvite()
	client, server := startDevice(b, invite), startDevice(b, invite)
	client.handshakeLimiter.SetLimit(rate.Inf)
	server.handshakeLimiter.SetLimit(rate.Inf)
	for b.Loop() {
		client.sendText(server.peer, "join")
		<-server.messages
		client.dropAllSessions()
		server.dropAllSessions()
	}
}

// BenchmarkDuplicate measures the receiver's work on the second copy of a 150-byte message.
func BenchmarkDuplicate(b *testing.B) {
	sender, receiver := startMemberPair(b, "")
	relay, text := exchangeFirstMessages(b, sender, receiver), string(generatePayload(150))
	sender.sendText(receiver.peer, text)
	receiver.expectText(b, sender, text)
	original := relay.getRecorded()[1]
	batch := []datagram{{data: slices.Clone(original), route: route{remote: sender.LocalAddress()}}}
	for b.Loop() {
		copy(batch[0].data, original)
		receiver.handleDatagrams(batch)
	}
}
