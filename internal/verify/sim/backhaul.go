package sim

import (
	"reflect"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// These constants follow package transport.
const (
	fragmentWindow          = 64
	fragmentReorderTimeout  = 15 * time.Millisecond
	fragmentRequestTimeout  = 100 * time.Millisecond
	maxFragmentRequestCount = 6
	fullDatagramSize        = datagramPayloadSize + datagramOverhead
)

// backhaulProfile describes the link that all messages from one site to the others share. It ignores priorities.
type backhaulProfile struct {
	bitsPerSecond   int64         // 0 means that sites share nothing
	siteRates       []int64       // replaces bitsPerSecond, by site
	queueTime       time.Duration // of the tail-drop queue
	lossProbability float64       // per datagram, in addition to that of linkProfile
}

// backhaul is the state of one site's backhaul.
type backhaul struct {
	freeTime, blobFreeTime time.Duration
	backhaulUsage
}

// backhaulUsage counts datagrams and their bytes.
type backhaulUsage struct {
	sent, dropped Traffic
}

// crossing is one message on its way through a backhaul, datagram by datagram.
type crossing struct {
	simulation *simulation
	arrival    event
	sender     *slot
	// The receiver lacks missingCount datagrams, and has asked for them requestCount times since the last one arrived.
	datagramCount, missingCount, requestCount int
	// pendingCount datagrams of the current transmission have not reached the backhaul yet.
	pendingCount int
	extraDelay   time.Duration
}

func (s *simulation) crossesBackhaul(sender, receiver *slot) bool {
	return s.link.backhaul.bitsPerSecond > 0 && sender.site != receiver.site
}

func (s *simulation) getBackhaul(site int) *backhaul {
	for len(s.backhauls) <= site {
		s.backhauls = append(s.backhauls, &backhaul{})
	}
	return s.backhauls[site]
}

func (s *simulation) getBackhaulTime(site, size int) time.Duration {
	rate := s.link.backhaul.bitsPerSecond
	if site < len(s.link.backhaul.siteRates) {
		rate = s.link.backhaul.siteRates[site]
	}
	return time.Duration(int64(size) * 8 * int64(time.Second) / rate)
}

// startCrossing sends arrival, whose last byte leaves sender at departureTime, through the sender's backhaul.
func (s *simulation) startCrossing(sender *slot, arrival event, datagramCount int, departureTime, extraDelay time.Duration) {
	c := &crossing{simulation: s, arrival: arrival, sender: sender, datagramCount: datagramCount, missingCount: datagramCount, extraDelay: extraDelay}
	c.startTransmission(max(0, departureTime-s.now-time.Duration(datagramCount-1)*c.getDatagramInterval()))
	if datagramCount > 1 && datagramCount <= fragmentWindow && !wire.IsBulk(arrival.envelope.Message) {
		c.pendingCount++ // the parity fragment
	}
}

func (c *crossing) getDatagramSize() int { return min(c.arrival.size, fullDatagramSize) }

func (c *crossing) getDatagramInterval() time.Duration {
	return c.simulation.getTransmissionTime(c.getDatagramSize())
}

func (c *crossing) startTransmission(delay time.Duration) {
	c.pendingCount = min(c.missingCount, fragmentWindow)
	c.simulation.schedule(delay, c.enqueueDatagram)
}

func (c *crossing) enqueueDatagram() {
	s, receiver := c.simulation, c.arrival.receiver.slot
	size := c.getDatagramSize()
	if c.missingCount == 1 && c.datagramCount > 1 {
		size = c.arrival.size - (c.datagramCount-1)*fullDatagramSize
	}
	exitTime, hasRoom := s.reserveBackhaul(c.sender.site, size, reflect.TypeOf(c.arrival.envelope.Message))
	isLost := !hasRoom || s.random.drawChance(s.link.backhaul.lossProbability) || s.random.drawChance(s.link.lossProbability) || s.isInLossBurst(c.sender)
	if !isLost && c.missingCount > 0 {
		c.missingCount, c.requestCount = c.missingCount-1, 0
		if c.missingCount == 0 {
			s.queue.push(exitTime+s.drawDelay(c.sender, receiver)+c.extraDelay, c.arrival)
		}
	}
	c.pendingCount--
	switch {
	case c.pendingCount > 0:
		s.schedule(c.getDatagramInterval(), c.enqueueDatagram)
	case c.missingCount == 0:
	case c.missingCount == c.datagramCount || c.requestCount == maxFragmentRequestCount:
		s.tracef("%s -x %s %T (backhaul)", s.getDeviceName(c.arrival.sender.Device), c.arrival.receiver.name, c.arrival.envelope.Message)
	default:
		timeout := fragmentReorderTimeout
		if c.requestCount > 0 {
			timeout = fragmentRequestTimeout << (c.requestCount - 1)
		}
		c.requestCount++
		c.startTransmission(exitTime - s.now + timeout + 2*s.drawDelay(c.sender, receiver))
	}
}

// reserveBackhaul queues one datagram of size bytes, and returns the time at which the queue ahead of it and it have left.
func (s *simulation) reserveBackhaul(site, size int, messageType reflect.Type) (exitTime time.Duration, hasRoom bool) {
	link := s.getBackhaul(site)
	exitTime = max(link.freeTime, s.now) + s.getBackhaulTime(site, size)
	if link.freeTime > s.now && exitTime-s.now > s.link.backhaul.queueTime {
		link.dropped.add(size)
		return link.freeTime, false
	}
	link.freeTime = exitTime
	link.sent.add(size)
	countTraffic(s.backhaulTraffic, messageType, size)
	return exitTime, true
}

// reserveBackhaulBlobTime returns when a blob of size bytes has crossed the backhaul of site.
// Blobs have a congestion control of their own, so they delay no message.
func (s *simulation) reserveBackhaulBlobTime(site, size int) time.Duration {
	link := s.getBackhaul(site)
	link.blobFreeTime = max(link.blobFreeTime, link.freeTime, s.now) + s.getBackhaulTime(site, size)
	s.backhaulBlobBytes += int64(size)
	return link.blobFreeTime
}

// isInLossBurst reports whether all that sender transmits at present is lost.
func (l *lane) isInLossBurst(sender *slot) bool {
	link := &l.simulation.link
	if link.lossBurstShare == 0 {
		return false
	}
	hash := mixHash(mixHash(mixHash(l.simulation.options.Seed, uint64(sender.index)), uint64(l.now/link.lossBurstLength)), 0)
	return float64(hash>>11) < link.lossBurstShare*(1<<53)
}
