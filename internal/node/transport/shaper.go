package transport

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxRateQueueLength = 1024 // packets of each class
	maxDelayedPackets  = 32768
	// maxOvertakeCount single datagrams may pass a control fragment. A real queue does not tell them apart, so it starves none.
	maxOvertakeCount = 8
	// timerSlack is how late a packet may be in order to share a wake-up with others.
	timerSlack = time.Millisecond

	ipv4Overhead = 20 + 8
	ipv6Overhead = 40 + 8
)

// shaper models a link as a priority queue served at a fixed rate, followed by
// loss and delay. It simulates the queue lazily, so it needs a wake-up only when
// a packet is due. It has no clock and no lock.
type shaper struct {
	profile  LinkProfile
	random   *rand.Rand
	counters *counters

	queues        [classCount]packetList
	queuedCount   int
	isBlobTurn    bool
	overtakeCount int           // of the first queued control fragment
	freeAt        time.Duration // when the packet in service has been serialized
	delayed       packetHeap
}

func (s *shaper) enqueue(p *packet, now time.Duration) {
	s.serveQueues(now)
	switch {
	case s.freeAt <= now:
		s.freeAt = now
		s.serializePacket(p)
	case s.queues[p.class].length < maxRateQueueLength:
		s.queues[p.class].push(p)
		s.queuedCount++
	default:
		s.counters.countDrop(dropQueueFull)
		p.release()
	}
}

// serveQueues starts every transmission that begins by now. It runs before each
// arrival, so every queued packet was already there at freeAt.
func (s *shaper) serveQueues(now time.Duration) {
	for ; s.queuedCount > 0 && s.freeAt <= now; s.queuedCount-- {
		order := [classCount]class{classControl, classControlFragment, classRepair, classBlob}
		if s.isBlobTurn {
			order[2], order[3] = classBlob, classRepair
		}
		if s.overtakeCount >= maxOvertakeCount {
			order[0], order[1] = classControlFragment, classControl
		}
		for _, class := range order {
			if p := s.queues[class].pop(); p != nil {
				s.overtakeCount++
				if class != classControl || s.queues[classControlFragment].length == 0 {
					s.overtakeCount = 0
				}
				if class.isBulk() {
					s.isBlobTurn = class == classRepair
				}
				s.serializePacket(p)
				break
			}
		}
	}
}

func (s *shaper) serializePacket(p *packet) {
	p.leaveBacklog()
	if s.profile.BitsPerSecond > 0 {
		overhead := ipv6Overhead
		if p.destination.Addr().Is4() {
			overhead = ipv4Overhead
		}
		s.freeAt += time.Duration(float64(8*(p.size+overhead)) * float64(time.Second) / s.profile.BitsPerSecond)
	}
	path := s.profile.selectPath(p.destination.Addr())
	switch {
	case s.random.Float64() < path.Loss:
		s.counters.countDrop(dropEmulatedLoss)
		p.release()
	case len(s.delayed) >= maxDelayedPackets:
		s.counters.countDrop(dropQueueFull)
		p.release()
	default:
		p.due = s.freeAt + path.Delay + time.Duration(s.random.Int64N(int64(path.Jitter)+1))
		heap.Push(&s.delayed, p)
	}
}

// takeDuePackets returns the packets to send now, and the time of the next call, or zero if none is needed.
func (s *shaper) takeDuePackets(now time.Duration) (packets packetList, deadline time.Duration) {
	s.serveQueues(now)
	for len(s.delayed) > 0 && s.delayed[0].due <= now {
		packets.push(heap.Pop(&s.delayed).(*packet))
	}
	if len(s.delayed) > 0 {
		deadline = s.delayed[0].due
		// The second packet in order is a child of the heap's root.
		if slices.ContainsFunc(s.delayed[1:min(3, len(s.delayed))], func(p *packet) bool { return p.due <= deadline+timerSlack }) {
			deadline += timerSlack
		}
	}
	if s.queuedCount > 0 {
		minDelay := s.profile.Delay
		if s.profile.Local.IsValid() {
			minDelay = min(minDelay, s.profile.Remote.Delay)
		}
		if queueDeadline := s.freeAt + minDelay + timerSlack; deadline == 0 || queueDeadline < deadline {
			deadline = queueDeadline
		}
	}
	return packets, deadline
}

// packetHeap implements heap.Interface, ordered by due time.
type packetHeap []*packet

func (h *packetHeap) Len() int           { return len(*h) }
func (h *packetHeap) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }
func (h *packetHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *packetHeap) Push(p any)         { *h = append(*h, p.(*packet)) }

func (h *packetHeap) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return p
}
