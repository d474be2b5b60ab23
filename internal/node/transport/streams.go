package transport

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"cepheid.example/ceres/internal/node/stream"
)

const (
	// dialAttemptCount unanswered hellos to a contact make the transport dial a stream there.
	dialAttemptCount = 2
	// A new stream waits for udpTrialCount further hellos over UDP, because the peer may only just have started.
	udpTrialCount    = 3
	udpTrialInterval = 300 * time.Millisecond
	// udpRetryInterval is the time between two such hellos while the stream is in use.
	udpRetryInterval = 10 * time.Second
)

func (t *Transport) newStreamSet() *stream.Set {
	return stream.NewSet(stream.Config{
		MaxDatagramSize: MaxDatagramSize,
		Receive: func(remote netip.AddrPort, local netip.Addr, data []byte) {
			t.handleDatagrams([]datagram{{data, route{remote, local, carrierStream}}})
		},
		Supervise: t.superviseStream,
	})
}

// AcceptStreams listens on the TCP port with the number of the UDP one, for devices whose network blocks UDP.
func (t *Transport) AcceptStreams() error { return t.link.streams.Listen(t.LocalAddress()) }

// dialStream skips loopback addresses, where nothing blocks UDP and the TCP port may belong to another program.
func (t *Transport) dialStream(address netip.AddrPort) {
	if address.IsValid() && !(route{remote: address}).isRelayed() && (!address.Addr().IsLoopback() || t.dialsLoopback) {
		t.link.streams.Dial(address)
	}
}

func (h routerHost) OpenStream(address string) {
	h.dialStream(h.resolver.resolve(address, h.clock.now()))
}

// superviseStream puts a dialed stream into use unless UDP answers, and goes on trying UDP. Any answer closes the stream.
func (t *Transport) superviseStream(ctx context.Context, remote netip.AddrPort) {
	defer t.setStreamInUse(remote, false)
	for trialCount := 1; ; trialCount++ {
		t.mutex.Lock()
		t.sendHandshake(route{remote: remote}, t.issueChallenge(unsolicitedHandshakeID, t.clock.now()), nil, challenge{})
		t.unlockAndTransmit()
		interval := udpTrialInterval
		if trialCount > udpTrialCount {
			interval = udpRetryInterval
			t.setStreamInUse(remote, true)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

func (t *Transport) setStreamInUse(remote netip.AddrPort, isInUse bool) {
	t.mutex.Lock()
	defer t.unlockAndTransmit()
	if t.isClosed || t.streamsInUse[remote] == isInUse {
		return
	}
	now := t.clock.now()
	delete(t.streamsInUse, remote)
	if isInUse {
		t.streamsInUse[remote] = true
		t.sendHandshake(t.makeDirectRoute(remote), t.issueChallenge(unsolicitedHandshakeID, now), nil, challenge{})
	}
	if t.isRouted(nil) {
		t.router.SetUDPBlocked(len(t.streamsInUse) > 0, now)
	}
}

// makeDirectRoute returns the route for a first datagram to remote.
func (t *Transport) makeDirectRoute(remote netip.AddrPort) route {
	if t.streamsInUse[remote] {
		return route{remote: remote, carrier: carrierStream}
	}
	return route{remote: remote}
}

// recordCarrier follows an authentic direct datagram.
func (t *Transport) recordCarrier(path route) {
	if path.carrier == carrierStream {
		t.link.streams.Confirm(path.remote)
	} else {
		t.link.streams.CloseDialed(path.remote)
	}
}

// writeToStreams sends and releases the packets whose streams are open. The rest use UDP.
func (l *link) writeToStreams(packets packetList) (rest packetList) {
	for p := packets.pop(); p != nil; p = packets.pop() {
		switch err := l.streams.Send(p.destination, p.data[:p.size], p.class.isBulk()); {
		case errors.Is(err, stream.ErrNoStream):
			p.carrier = carrierFirstPort
			rest.push(p)
			continue
		case err != nil:
			l.counters.countDrop(dropQueueFull)
		default:
			l.counters.countSent(p)
		}
		p.release()
	}
	return rest
}
