package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/machine"
)

const (
	// maxAdmittedWait is the longest expected queue that a new job may join. It leaves
	// room for a wrong estimate and a takeover within the 60 s of P4.
	maxAdmittedWait = 15 * time.Second

	initialAdmissionLimit = 1024
	minAdmissionLimit     = 2
	maxAdmissionLimit     = 4096
	// congestionDelay is the queueing delay in a quorum round trip that counts as congestion.
	congestionDelay = 250 * time.Millisecond
)

// admission limits the jobs that this device has admitted and not yet saved. The
// limit shrinks while quorum round trips show standing queues, and grows otherwise,
// so an overloaded mesh refuses work before it spends any quorum traffic on it.
type admission struct {
	env          *machine.Env
	unsavedCount int
	limit        int
	nextCutAt    time.Duration
}

func (a *admission) hasCapacity() bool { return a.unsavedCount < a.limit }

func (a *admission) finishJob() {
	roundTrip, now := &a.env.RoundTrip, a.env.Now()
	switch {
	case roundTrip.GetMean() <= 2*roundTrip.GetMinimum()+congestionDelay:
		a.limit = min(maxAdmissionLimit, a.limit+1)
	case now >= a.nextCutAt:
		a.limit, a.nextCutAt = max(minAdmissionLimit, min(a.limit, a.unsavedCount)*3/4), now+roundTrip.GetMean()
	}
	a.unsavedCount--
}
