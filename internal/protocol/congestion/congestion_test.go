package congestion

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

type clockHost struct {
	machine.Host
	now time.Duration
}

func (h *clockHost) Now() time.Duration { return h.now }

func TestIdleDevicesStartLessThanOneJobEach(t *testing.T) {
	const deviceCount, expectedCount = 4000, 200
	random, startCount := rand.New(rand.NewPCG(1, 1)), 0
	for range deviceCount {
		env := &machine.Env{Host: &clockHost{now: time.Hour}, Random: random}
		env.Congestion.RateLimit = encodeRate(float64(expectedCount) / deviceCount)
		if New(env, nil, nil).AdmitRequest() {
			startCount++
		}
	}
	if startCount < expectedCount*3/4 || startCount > expectedCount*5/4 {
		t.Errorf("%d of %d simultaneous first requests start; expected about %d", startCount, deviceCount, expectedCount)
	}
}

func TestRetriesGainNothing(t *testing.T) {
	const limit, seconds = 20, 100
	for _, requestRate := range []int{100, 10_000} {
		host := &clockHost{}
		env := &machine.Env{Host: host, Random: rand.New(rand.NewPCG(1, 1))}
		env.Congestion.RateLimit = encodeRate(limit)
		monitor, startCount := New(env, nil, nil), 0
		for range requestRate * seconds {
			host.now += time.Second / time.Duration(requestRate)
			if monitor.AdmitRequest() {
				startCount++
			}
		}
		if rate := float64(startCount) / seconds; math.Abs(rate-limit) > 0.15*limit {
			t.Errorf("%.1f of %d requests start per second; expected about %d", rate, requestRate, limit)
		}
	}
}

func TestCutFallsOnTheBusiestDevicesFirst(t *testing.T) {
	p := period{demands: []demandSample{{startCount: 900, demand: 900}, {startCount: 100, demand: 1}}}
	if limit := p.findLimit(math.Inf(1), 0.5, maxRateLimit); math.Abs(limit-400) > 1 {
		t.Errorf("the limit that halves the load is %.1f; expected 400", limit)
	}
}

// The leader stalls for a second, and then reads that second's reports within one period.
func TestStallOfTheLeaderDoesNotInflateRates(t *testing.T) {
	const replyRate, stallTime = 1000, time.Second
	var smoother rateSmoother
	now := time.Hour
	measurePeriod := func(length, reportedTime time.Duration) float64 {
		smoother.checkDueAt = now + decisionInterval
		now += length
		smoother.recordCheck(now)
		smoothed := smoother.smoothRates(measurement{seconds: length.Seconds(), replyRate: replyRate * reportedTime.Seconds() / length.Seconds()})
		smoother.addPeriod(smoothed)
		return smoothed.replyRate
	}
	measurePeriod(decisionInterval, 0)
	if rate := measurePeriod(decisionInterval, decisionInterval); rate != replyRate {
		t.Errorf("replyRate is %g without a stall; expected %d", rate, replyRate)
	}
	measurePeriod(stallTime, 0)
	if rate := measurePeriod(decisionInterval, stallTime+decisionInterval); math.Abs(rate-replyRate) > replyRate/10 {
		t.Errorf("replyRate is %g after a stall; expected about %d", rate, replyRate)
	}
}
