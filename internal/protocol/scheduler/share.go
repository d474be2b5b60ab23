package scheduler

import (
	"math"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// An overloaded worker takes only the jobs of devices whose clients have had less worker time than
// its own, and leaves room in its queue for those. The devices' shares then approach each other.

const (
	// usageHalfLife spans a few jobs of the longest run time.
	usageHalfLife = 8 * time.Second
	// maxUsageRatio keeps devices with equal shares from exchanging jobs.
	maxUsageRatio = 0.8
)

// usage sums the jobs of this device's clients that a worker has taken, with exponential decay.
type usage struct {
	jobCount  float64
	cpuTime   float64 // expected, on this device, in seconds
	updatedAt time.Duration
}

func (u *usage) decay(now time.Duration) {
	// 1/(1+x) stands for exp(-x), whose bits differ between architectures.
	factor := 1 / (1 + math.Ln2*float64(now-u.updatedAt)/float64(usageHalfLife))
	*u = usage{u.jobCount * factor, u.cpuTime * factor, now}
}

// recordUsage counts the job of a local client, once.
func (t *task) recordUsage() {
	if t.owner == nil || t.isCounted {
		return
	}
	u := &t.scheduler.admission.usage
	u.decay(t.env.Now())
	u.jobCount++
	u.cpuTime += t.scheduler.executor.estimateRunTime(t.job).Seconds()
	t.isCounted = true
}

// getRecentJobCount returns the value of Dispatch.RecentJobCount.
func (t *task) getRecentJobCount() uint32 {
	if !t.isAdmitted {
		return 0
	}
	u := &t.scheduler.admission.usage
	u.decay(t.env.Now())
	return uint32(math.Round(u.jobCount))
}

// exceedsShare reports whether this device's clients need its workers more than the sender of message.
// A device without workers knows no run times, so the sender's recent jobs are taken to be like this one.
func (s *Scheduler) exceedsShare(message *wire.Dispatch) bool {
	if !s.executor.isOverloaded() || s.executor.hasFreeSlot() && s.executor.computePause(message.Job, s.getDeadline(message)) == 0 {
		return false
	}
	u := &s.admission.usage
	u.decay(s.env.Now())
	return float64(message.RecentJobCount)*s.executor.estimateRunTime(message.Job).Seconds() > maxUsageRatio*u.cpuTime
}
