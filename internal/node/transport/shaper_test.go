package transport

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

const fieldLink = "delay=25ms,jitter=5ms,loss=1%,rate=20mbit"

func TestParseLinkProfile(t *testing.T) {
	const ms = time.Millisecond
	for text, expected := range map[string]LinkProfile{
		"":                                    {},
		"loss=0":                              {},
		fieldLink:                             {PathProfile: PathProfile{25 * ms, 5 * ms, 0.01}, BitsPerSecond: 20e6},
		"delay=2.5ms, loss=0.5%,rate=1.5Kbit": {PathProfile: PathProfile{Delay: 2500 * time.Microsecond, Loss: 0.005}, BitsPerSecond: 1500},
		"remote-delay=40ms,jitter=1ms,local=127.1.0.0/16,remote-loss=2%": {
			PathProfile: PathProfile{Jitter: ms}, Local: netip.MustParsePrefix("127.1.0.0/16"), Remote: PathProfile{40 * ms, ms, 0.02},
		},
	} {
		if actual, err := ParseLinkProfile(text); err != nil || actual != expected {
			t.Errorf("ParseLinkProfile(%q) = %+v, %v; expected %+v", text, actual, err, expected)
		}
	}
	for text, expected := range map[string]string{
		"latency=1ms": "one of the keys", "delay": "duration", "delay=25": "duration", "jitter=-1ms": "duration", "delay=2h": "duration",
		"loss=1": "percentage", "loss=101%": "percentage", "loss=NaN%": "percentage", "rate=20": "mbit", "rate=0mbit": "mbit", "rate=20mbps": "mbit",
		"local=10.0.0.1": "local", "remote-delay=1ms": "require local", "delay=1ms,delay=2ms": "twice",
	} {
		if _, err := ParseLinkProfile(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseLinkProfile(%q) returned error %v, expected one containing %q", text, err, expected)
		}
	}
}

func newTestShaper(t testing.TB, text string) *shaper {
	t.Helper()
	profile, err := ParseLinkProfile(text)
	if err != nil {
		t.Fatal(err)
	}
	return &shaper{profile: profile, random: rand.New(rand.NewPCG(1, 2)), counters: &counters{}}
}

type departure struct {
	class class
	at    time.Duration
}

const shaperStart = time.Hour

// enqueuePackets adds packets of 1,250 bytes on the wire, which take 2 ms at 5 Mbit/s.
func enqueuePackets(s *shaper, count int, class class, destination string, offset time.Duration) {
	for range count {
		s.enqueue(newPacket(route{remote: netip.MustParseAddrPort(destination)}, class, 1250-ipv4Overhead), shaperStart+offset)
	}
}

// drainShaper wakes up exactly when the shaper asks to.
func drainShaper(s *shaper, offset time.Duration) (departures []departure, wakeUpCount int) {
	for now := shaperStart + offset; now != 0; wakeUpCount++ {
		packets, deadline := s.takeDuePackets(now)
		for p := packets.pop(); p != nil; p = packets.pop() {
			departures = append(departures, departure{p.class, now - shaperStart})
		}
		now = deadline
	}
	return departures, wakeUpCount - 1
}

func TestShaperServesControlFirstAtTheRate(t *testing.T) {
	const ms = time.Millisecond
	s := newTestShaper(t, "delay=25ms,rate=5mbit")
	enqueuePackets(s, 3, classBlob, "127.0.0.1:1", 0)
	enqueuePackets(s, 2, classRepair, "127.0.0.1:1", 0)
	enqueuePackets(s, 1, classControlFragment, "127.0.0.1:1", 3*ms)
	enqueuePackets(s, 1, classControl, "127.0.0.1:1", 3*ms)
	expected := []departure{
		{classBlob, 27 * ms}, {classRepair, 29 * ms}, {classControl, 31 * ms}, {classControlFragment, 33 * ms},
		{classBlob, 35 * ms}, {classRepair, 37 * ms}, {classBlob, 39 * ms},
	}
	if actual, _ := drainShaper(s, 3*ms); !slices.Equal(actual, expected) {
		t.Errorf("departures are %v, expected %v", actual, expected)
	}
}

func TestShaperLossAndJitter(t *testing.T) {
	s := newTestShaper(t, "delay=25ms,jitter=10ms,loss=10%")
	enqueuePackets(s, 10000, classControl, "127.0.0.1:1", 0)
	departures, wakeUpCount := drainShaper(s, 0)
	if count := len(departures); count < 8850 || count > 9150 {
		t.Errorf("%d of 10000 packets left, expected about 9000", count)
	}
	first, median, last := departures[0].at, departures[len(departures)/2].at, departures[len(departures)-1].at
	if first < 25*time.Millisecond || last > 35*time.Millisecond+timerSlack || (median-30*time.Millisecond).Abs() > 2*timerSlack {
		t.Errorf("delays are %v, %v and %v, expected a uniform distribution from 25ms to 35ms", first, median, last)
	}
	if wakeUpCount > 11 {
		t.Errorf("%d wake-ups, expected at most one each millisecond", wakeUpCount)
	}
}

func TestShaperSites(t *testing.T) {
	s := newTestShaper(t, "delay=2ms,local=127.1.0.0/16,remote-delay=40ms")
	enqueuePackets(s, 1, classRepair, "127.2.0.1:1", 0)
	enqueuePackets(s, 1, classBlob, "127.1.0.1:1", 0)
	expected := []departure{{classBlob, 2 * time.Millisecond}, {classRepair, 40 * time.Millisecond}}
	if actual, _ := drainShaper(s, 0); !slices.Equal(actual, expected) {
		t.Errorf("departures are %v, expected %v", actual, expected)
	}
}

func TestShaperQueueIsBoundedPerClass(t *testing.T) {
	s := newTestShaper(t, "rate=10mbit")
	enqueuePackets(s, 2*maxRateQueueLength, classBlob, "127.0.0.1:1", 0)
	enqueuePackets(s, 1, classControl, "127.0.0.1:1", 0)
	if departures, _ := drainShaper(s, 0); len(departures) != maxRateQueueLength+2 || departures[1].class != classControl {
		t.Errorf("%d packets left, expected %d with the control packet second", len(departures), maxRateQueueLength+2)
	}
}

func FuzzParseLinkProfile(f *testing.F) {
	f.Add(fieldLink)
	f.Add("local=::1/128,remote-delay=1s,remote-jitter=.5ms,remote-loss=100%")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := ParseLinkProfile(text); err != nil {
			return
		}
		s := newTestShaper(t, text)
		enqueuePackets(s, 3, classControl, "127.0.0.1:1", 0)
		departures, _ := drainShaper(s, 0)
		if total := len(departures) + int(s.counters.drops[dropEmulatedLoss].Load()); total != 3 {
			t.Errorf("%d packets were sent or lost, expected 3", total)
		}
	})
}

func TestShaperDoesNotStarveControlFragments(t *testing.T) {
	s := newTestShaper(t, "rate=5mbit")
	enqueuePackets(s, 100, classControl, "127.0.0.1:1", 0)
	enqueuePackets(s, 1, classControlFragment, "127.0.0.1:1", 0)
	departures, _ := drainShaper(s, 0)
	if index := slices.IndexFunc(departures, func(d departure) bool { return d.class == classControlFragment }); index != 1+maxOvertakeCount {
		t.Errorf("the fragment has index %d among the departures, expected %d", index, 1+maxOvertakeCount)
	}
}
