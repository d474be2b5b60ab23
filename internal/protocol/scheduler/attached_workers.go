package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
)

const (
	// maxAttachedWorkers bounds the offers that a member keeps.
	maxAttachedWorkers = 64
	// offerLifetime outlasts one lost keepalive.
	offerLifetime = 45 * time.Second
)

// attachedWorker is an attached device that runs jobs for this member.
type attachedWorker struct {
	model.Member
	heardAt          time.Duration
	runCount         int
	compiledPrograms programList
}

// isUsable leaves out the interpreter, whose runs may take minutes and whose failures say nothing (O3).
func (s *Scheduler) isUsable(worker *attachedWorker) bool {
	isFast := !isSlow(&worker.Member) || mutation.IsRemoved(mutation.AttachedWorkerIsFast)
	return worker.Workers > 0 && isFast && !s.executor.isFaulty(worker.Device)
}

func makeAttachedWorker(device *model.Peer, offer model.WorkerOffer) *attachedWorker {
	return &attachedWorker{Member: model.Member{Peer: *device, Workers: offer.Workers, Speed: offer.Speed, Platform: offer.Platform}}
}

func (s *Scheduler) findAttachedWorker(device model.DeviceID) *attachedWorker {
	if index := slices.IndexFunc(s.attachedWorkers, func(worker *attachedWorker) bool { return worker.Device == device }); index >= 0 {
		return s.attachedWorkers[index]
	}
	return nil
}

// OfferWorker lets device run any job for offerLifetime, or none with the zero offer.
func (s *Scheduler) OfferWorker(device *model.Peer, offer model.WorkerOffer) {
	now, offered := s.env.Now(), makeAttachedWorker(device, offer)
	s.attachedWorkers = slices.DeleteFunc(s.attachedWorkers, func(worker *attachedWorker) bool {
		return worker.runCount == 0 && now-worker.heardAt >= offerLifetime
	})
	if known := s.findAttachedWorker(device.Device); known != nil {
		known.Member, known.heardAt = offered.Member, now
	} else if offered.heardAt = now; s.isUsable(offered) && len(s.attachedWorkers) < maxAttachedWorkers {
		s.attachedWorkers = append(s.attachedWorkers, offered)
	}
	s.lendQueuedJobs()
}

func (s *Scheduler) isFree(worker *attachedWorker) bool {
	return worker.runCount < int(worker.Workers) && s.env.Now()-worker.heardAt < offerLifetime && s.isUsable(worker)
}

// chooseAttachedWorker returns the free one that finishes job first, if that is clearly sooner than after localWait here.
// Among equals it is the one that was heard last, which is the least likely to have gone.
func (s *Scheduler) chooseAttachedWorker(job *model.Job, localWait time.Duration) (best *attachedWorker) {
	var bestCost time.Duration
	for _, worker := range s.attachedWorkers {
		cost := s.env.RoundTrip.GetMean() + time.Duration(job.Spec.Input.Size)*machine.ByteTransferTime + s.workers.estimateSpeedPenalty(&worker.Member, job)
		if worker.compiledPrograms.lacksProgram(job.Spec.Program) {
			cost += estimateInstallationTime(job.Spec.Program)
		}
		if s.isFree(worker) && (best == nil || cost < bestCost || cost == bestCost && worker.heardAt > best.heardAt) {
			best, bestCost = worker, cost
		}
	}
	// In an overload, the installation also pays for the jobs that follow.
	if localWait <= 2*bestCost+minRemoteGain && (localWait <= minRemoteGain || !s.executor.isOverloaded()) {
		return nil
	}
	return best
}

// lendQueuedJobs gives the free attached workers the oldest jobs of each queue.
func (s *Scheduler) lendQueuedJobs() {
	for index := range s.executor.queues {
		for _, t := range s.executor.queues[index].tasks {
			if !slices.ContainsFunc(s.attachedWorkers, s.isFree) {
				return
			}
			if t.slot.state == slotQueued {
				t.tryLoan()
			}
		}
	}
}
