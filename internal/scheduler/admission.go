package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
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
	unsavedSize  int64 // of their large inputs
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

// canSaveInTime reports whether a large input can be uploaded within maxUploadBacklog, or needs
// no upload because its program is known to finish on this device before then.
func (s *Scheduler) canSaveInTime(job *model.Job, choice workerChoice) bool {
	size := int64(s.getUploadSize(job))
	if size == 0 || s.admission.unsavedSize == 0 || s.uploads.estimateTime(s.admission.unsavedSize+size) <= maxUploadBacklog {
		return true
	}
	_, isKnown := s.executor.runTimes[job.Spec.Program.Digest]
	return isKnown && choice.remote == nil && s.executor.isAccepting()
}
