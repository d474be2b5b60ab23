package scheduler

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxComparisonReruns allows for a run on another platform before the two that decide.
const maxComparisonReruns = 3

// vote is one device's result for the job of a comparison.
type vote struct {
	device   model.DeviceID
	platform uint32
	wire.RunResult
}

func (v vote) agreesWith(other vote) bool {
	return v.device != other.device && v.Limit == other.Limit && v.ExitCode == other.ExitCode && v.Output == other.Output
}

// isComparableTo reports whether both votes would agree if both devices were healthy. The bits of a NaN differ between platforms.
func (v vote) isComparableTo(other vote) bool {
	isSamePlatform := v.platform == other.platform && v.platform != 0 || mutation.IsRemoved(mutation.VerdictNeedsSamePlatform)
	isConclusive := !v.IsInconclusive && !other.IsInconclusive || mutation.IsRemoved(mutation.VerdictIgnoresTimeLimits)
	return v.device != other.device && isSamePlatform && isConclusive
}

// isRefuted reports whether no vote agrees with v, and a comparable one has the support of a third device (O5).
func (v vote) isRefuted(votes []vote) bool {
	return !slices.ContainsFunc(votes, v.agreesWith) && slices.ContainsFunc(votes, func(other vote) bool {
		return v.isComparableTo(other) && (slices.ContainsFunc(votes, other.agreesWith) || mutation.IsRemoved(mutation.VerdictNeedsThirdRun))
	})
}

// comparison has other devices repeat a run of this device until one agrees with it, or further runs could prove nothing.
type comparison struct {
	scheduler *Scheduler
	job       *model.Job
	purpose   model.RerunPurpose
	minSpeed  uint32 // of each rerunTarget
	isUrgent  bool   // as in wire.RerunRequest
	votes     []vote // that of the checked run first
	rerun     *rerun
	// done receives the device that agrees, or nil.
	done func(agreeing *model.DeviceID)
}

func makeVote(worker *model.Member, result wire.RunResult) vote {
	return vote{worker.Device, worker.Platform, result}
}

// isTied reports whether one further vote can decide between this device and the only other voter.
func (c *comparison) isTied() bool { return len(c.votes) == 2 && c.votes[0].isComparableTo(c.votes[1]) }

func (c *comparison) makeTarget() rerunTarget {
	target := rerunTarget{minSpeed: c.minSpeed}
	for _, v := range c.votes {
		target.excluded = append(target.excluded, v.device)
	}
	return target
}

func (c *comparison) startRerun(target rerunTarget) {
	c.rerun = c.scheduler.startRerun(wire.RerunRequest{Job: c.job, Purpose: c.purpose, IsUrgent: c.isUrgent}, target, c.addVote)
}

func (c *comparison) addVote(worker *model.Member, result wire.RunResult) {
	own, added := c.votes[0], makeVote(worker, result)
	c.votes = append(c.votes, added)
	for _, v := range c.votes {
		if v.isRefuted(c.votes) {
			c.scheduler.ReportFaultyWorker(v.device, c.job.ID)
		}
	}
	if own.agreesWith(added) || mutation.IsRemoved(mutation.VerificationNeedsEqualResult) && c.purpose == model.RerunVerification {
		c.done(&added.device)
		return
	}
	c.scheduler.env.Logger.Warn("two devices have different results for one job", "job_id", c.job.ID, "other_device", worker.Device)
	if target, isUseful := c.chooseNextTarget(); isUseful {
		c.startRerun(target)
	} else {
		c.done(nil)
	}
}

// chooseNextTarget returns the devices whose vote could confirm or refute this device's, and whether there are any.
func (c *comparison) chooseNextTarget() (target rerunTarget, isUseful bool) {
	own, others, workers := c.votes[0], c.votes[1:], &c.scheduler.workers
	if len(others) == maxComparisonReruns || own.isRefuted(c.votes) {
		return target, false
	}
	target = c.makeTarget()
	if !slices.ContainsFunc(others, own.isComparableTo) {
		samePlatform := target
		samePlatform.platform = own.platform
		isTimedOut := c.purpose == model.RerunSpotCheck && others[len(others)-1].IsInconclusive
		if !isTimedOut && workers.hasEligibleWorker(samePlatform) {
			return samePlatform, true
		}
		if c.purpose == model.RerunSpotCheck {
			return target, false
		}
	}
	isOutvoted := slices.ContainsFunc(others, others[len(others)-1].agreesWith)
	// No job waits for a spot check, so that waits for a paused or a new worker.
	return target, !isOutvoted && (c.purpose == model.RerunSpotCheck || workers.hasEligibleWorker(target))
}
