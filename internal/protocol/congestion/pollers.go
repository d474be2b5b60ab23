package congestion

import "math"

const (
	// secondPollerShare is the share of Tuning.RatePerPoller from which a second poller costs at most 20 datagrams a job.
	secondPollerShare = 1.0 / 3
	// membersPerPoller bounds the count, because a busy device sends one request for several jobs.
	membersPerPoller = 50
	maxPollerCount   = 64
)

func (c *controller) countExtraPollers(startRate float64) uint8 {
	load := startRate / c.env.Tuning.RatePerPoller
	if load < secondPollerShare {
		return 0
	}
	return uint8(max(2, min(maxPollerCount, math.Ceil(load), float64(c.env.View.PresentCount/membersPerPoller))) - 1)
}

// adjustPollerCount raises the count at once, and lowers it only when half as much load again would not need it.
func (c *controller) adjustPollerCount(startRate float64) uint8 {
	return min(max(c.env.Congestion.ExtraPollerCount, c.countExtraPollers(startRate)), c.countExtraPollers(1.5*startRate))
}
