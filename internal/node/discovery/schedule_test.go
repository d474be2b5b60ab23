package discovery

import (
	"math/rand/v2"
	"testing"
	"time"
)

// simulatedLink runs schedules on a virtual clock. Every packet reaches every device after latency.
type simulatedLink struct {
	now      time.Time
	latency  time.Duration
	random   *rand.Rand
	devices  []*schedule
	inFlight []simulatedPacket

	queryCount, announcementCount int
}

type simulatedPacket struct {
	packet
	sender    *schedule
	arrivesAt time.Time
}

func newSimulatedLink(latency time.Duration) *simulatedLink {
	return &simulatedLink{now: time.Unix(1e9, 0), latency: latency, random: rand.New(rand.NewPCG(1, 2))}
}

func (l *simulatedLink) addDevices(count int, state State) {
	for range count {
		device := &schedule{random: l.random}
		device.setState(state, l.now)
		l.devices = append(l.devices, device)
	}
}

// runFor resets the counts first.
func (l *simulatedLink) runFor(duration time.Duration) {
	l.queryCount, l.announcementCount = 0, 0
	for end := l.now.Add(duration); l.now.Before(end); l.now = l.now.Add(5 * time.Millisecond) {
		for ; len(l.inFlight) > 0 && !l.inFlight[0].arrivesAt.After(l.now); l.inFlight = l.inFlight[1:] {
			for _, device := range l.devices {
				if p := l.inFlight[0]; p.isQuery {
					device.handleQuery(l.now)
				} else if device != p.sender {
					device.handleAnnouncement(p.isConnected, l.now)
				}
			}
		}
		for _, device := range l.devices {
			shouldQuery, shouldAnnounce := device.advance(l.now)
			if shouldQuery {
				l.queryCount++
				l.inFlight = append(l.inFlight, simulatedPacket{packet{isQuery: true}, device, l.now.Add(l.latency)})
			}
			if shouldAnnounce {
				l.announcementCount++
				l.inFlight = append(l.inFlight, simulatedPacket{packet{isConnected: device.state == Connected}, device, l.now.Add(l.latency)})
			}
		}
	}
}

func TestConnectedLinkIsSilent(t *testing.T) {
	link := newSimulatedLink(0)
	link.addDevices(10, Connected)
	link.runFor(5 * time.Minute)
	if link.queryCount+link.announcementCount != 0 {
		t.Errorf("sent %d queries and %d announcements, expected none", link.queryCount, link.announcementCount)
	}
}

func TestFewDevicesAnswerQuery(t *testing.T) {
	for _, test := range []struct {
		deviceCount, maxAnswerCount int
		latency                     time.Duration
	}{{1, 1, 0}, {50, 8, 5 * time.Millisecond}, {500, 8, 5 * time.Millisecond}, {500, 50, 100 * time.Millisecond}} {
		link := newSimulatedLink(test.latency)
		link.addDevices(test.deviceCount, Connected)
		link.addDevices(1, Joining)
		link.runFor(900 * time.Millisecond)
		t.Logf("%+v: %d answers", test, link.announcementCount)
		if link.announcementCount < min(test.deviceCount, answerCount) || link.announcementCount > test.maxAnswerCount {
			t.Errorf("%+v: %d answers", test, link.announcementCount)
		}
	}
}

func TestJoinersDoNotSuppressOnlyMember(t *testing.T) {
	link := newSimulatedLink(5 * time.Millisecond)
	link.addDevices(1, Connected)
	link.addDevices(500, Joining)
	link.runFor(30 * time.Second)
	t.Logf("%d queries, %d answers", link.queryCount, link.announcementCount)
	if link.announcementCount < 10 || link.announcementCount > 30 || link.queryCount > 120 {
		t.Errorf("%d queries and %d answers in 30s, expected at most 120 and from 10 to 30", link.queryCount, link.announcementCount)
	}
}

func TestSearchingDevicesShareAnnouncementRate(t *testing.T) {
	const deviceCount = 500
	link := newSimulatedLink(5 * time.Millisecond)
	link.addDevices(deviceCount, Searching)
	link.runFor(time.Second)
	if link.announcementCount < deviceCount {
		t.Errorf("%d announcements in the first second, expected one from each of %d devices", link.announcementCount, deviceCount)
	}
	link.runFor(30 * time.Second)
	link.runFor(100 * time.Second)
	rate := float64(link.announcementCount) / 100
	t.Logf("%.1f announcements and %.1f queries a second", rate, float64(link.queryCount)/100)
	if rate < maxAnnouncementRate/2 || rate > 2*maxAnnouncementRate {
		t.Errorf("%.1f announcements a second, expected about %d", rate, maxAnnouncementRate)
	}
}
