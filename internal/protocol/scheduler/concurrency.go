package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/register"
)

const (
	maxAdmissionLimit = 4096
	// congestionDelay is the queueing delay in a quorum round trip that counts as congestion.
	congestionDelay = 250 * time.Millisecond
	// barrierCongestionDelay is the same for a barrier. It exceeds the time to replace a dead runner.
	barrierCongestionDelay = 1500 * time.Millisecond
	// congestionWindow is how long after the last sign of congestion the limit is lifted. It outlasts the loss of the
	// majority that a deep queue causes, during which nothing is measured. Each finished job raises the limit meanwhile.
	congestionWindow = 30 * time.Second
	// firstCutSlack keeps one slow moment from refusing the jobs of a lightly loaded device.
	firstCutSlack = 4
	// A device that sees no majority, perhaps because of overload, still looks up committed records.
	// It may fail lookupBurst times at once, and then once per lookupInterval.
	lookupBurst    = 4
	lookupInterval = 4 * time.Second
)

// concurrencyLimiter limits the jobs that this device has admitted and not yet saved. The
// limit shrinks while quorum round trips show standing queues, and grows otherwise,
// so an overloaded mesh refuses work before it spends any quorum traffic on it.
type concurrencyLimiter struct {
	env                *machine.Env
	register           *register.Register
	jobCount           int
	limit              int
	lookupTokensFullAt time.Duration
	lastCutAt          time.Duration
}

func makeConcurrencyLimiter(env *machine.Env, jobs *register.Register) concurrencyLimiter {
	return concurrencyLimiter{env: env, register: jobs, limit: maxAdmissionLimit}
}

// checkCongestion reports whether quorum round trips, barriers or the leader show standing
// queues. If so, it lowers the limit, at most once per round trip.
func (c *concurrencyLimiter) checkCongestion() bool {
	roundTrip, now := &c.env.RoundTrip, c.env.Now()
	queueDelay, pathDelay := c.register.Congestion.GetQueueDelay(), c.register.Congestion.GetPathDelay()
	hasQueue := queueDelay > pathDelay+congestionDelay && c.register.Congestion.IsLoadSuspected()
	maxBarrierDelay := 6*pathDelay + barrierCongestionDelay
	if !c.env.IsCongested() {
		maxBarrierDelay *= 2 // Random loss alone sometimes delays one barrier that long.
	}
	// The leader's backoff shows a deep queue before this device's own few round trips do.
	if !hasQueue && c.env.Congestion.Backoff == 0 && c.register.GetBarrierDelay() <= maxBarrierDelay {
		if now-c.lastCutAt > congestionWindow {
			c.limit = maxAdmissionLimit
		}
		return false
	}
	if now-c.lastCutAt >= min(max(roundTrip.GetMean(), congestionDelay), time.Second) {
		// Jitter alone can raise one estimate, so a first sign that the leader does not share only stops the growth.
		isConfirmed := c.limit < maxAdmissionLimit || c.env.IsCongested() || c.env.Congestion.Backoff != 0
		c.limit, c.lastCutAt = min(c.limit, c.jobCount+firstCutSlack), now
		if isConfirmed {
			c.limit = max(1, c.limit*3/4)
		}
	}
	return true
}

// GetJobLimit returns the number of unsaved jobs to which congestion limits this device, or 0 without a limit.
func (s *Scheduler) GetJobLimit() int {
	c := &s.concurrency
	if c.limit == maxAdmissionLimit || s.env.Now()-c.lastCutAt > congestionWindow {
		return 0
	}
	return c.limit
}

// isAtLimit reports whether congestion forbids more than count jobs or takeovers in progress.
// It updates the limit first, because in a severe overload, and on a device without clients, no job finishes.
func (c *concurrencyLimiter) isAtLimit(count int) bool {
	c.checkCongestion()
	return count >= c.limit
}

// takeLookupToken reports whether the budget allows a lookup without a majority. If so, a successful one calls returnLookupToken.
func (c *concurrencyLimiter) takeLookupToken() bool {
	now := c.env.Now()
	if c.lookupTokensFullAt-now > (lookupBurst-1)*lookupInterval {
		return false
	}
	c.lookupTokensFullAt = max(c.lookupTokensFullAt, now) + lookupInterval
	return true
}

func (c *concurrencyLimiter) returnLookupToken() { c.lookupTokensFullAt -= lookupInterval }

func (c *concurrencyLimiter) finishJob() {
	if !c.checkCongestion() {
		c.limit = min(maxAdmissionLimit, c.limit+1)
	}
	c.jobCount--
}

// startJob accounts for an admitted job. It is followed by one call of finishJob.
func (c *concurrencyLimiter) startJob() { c.jobCount++ }
