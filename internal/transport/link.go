package transport

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/internal/timer"
)

// link carries sealed packets through the drop filter and the emulator to the socket.
type link struct {
	socket     *socket
	clock      clock
	counters   *counters
	shouldDrop atomic.Pointer[func(netip.AddrPort) bool]

	mutex  sync.Mutex // guards the fields below and the socket's send buffers
	shaper *shaper    // nil without emulation
	timer  deadlineTimer
}

func newLink(profile LinkProfile, socket *socket, clock clock, counters *counters) (l *link, err error) {
	l = &link{socket: socket, clock: clock, counters: counters}
	if profile != (LinkProfile{}) {
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		l.shaper = &shaper{profile: profile, random: random, counters: counters}
		l.timer.Timer, err = timer.New(l.handleTimeout)
	}
	return l, err
}

func (l *link) transmit(packets packetList) {
	if shouldDrop := l.shouldDrop.Load(); shouldDrop != nil && *shouldDrop != nil {
		packets = l.filterPackets(packets, *shouldDrop)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.shaper == nil {
		l.writePackets(packets)
		return
	}
	now := l.clock.now()
	for p := packets.pop(); p != nil; p = packets.pop() {
		l.shaper.enqueue(p, now)
	}
	l.writeDuePackets()
}

func (l *link) filterPackets(packets packetList, shouldDrop func(netip.AddrPort) bool) (kept packetList) {
	for p := packets.pop(); p != nil; p = packets.pop() {
		if shouldDrop(p.destination) {
			l.counters.countDrop(dropFiltered)
			p.release()
		} else {
			kept.push(p)
		}
	}
	return kept
}

func (l *link) handleTimeout() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timer.deadline = 0
	l.writeDuePackets()
}

func (l *link) writeDuePackets() {
	now := l.clock.now()
	packets, deadline := l.shaper.takeDuePackets(now)
	if deadline != 0 {
		l.timer.schedule(now, deadline)
	}
	l.writePackets(packets)
}

func (l *link) writePackets(packets packetList) {
	for packets.length > 0 {
		sentCount, err := l.socket.send(packets)
		byteCount := 0
		for range sentCount {
			p := packets.pop()
			byteCount += p.size
			p.release()
		}
		l.counters.datagramsSent.Add(uint64(sentCount))
		l.counters.bytesSent.Add(uint64(byteCount))
		if err != nil {
			l.counters.countDrop(dropSocketError)
			packets.pop().release()
		}
	}
}

func (l *link) close() error {
	if l.shaper == nil {
		return nil
	}
	return l.timer.Close()
}
