package sim

import (
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The functions of this file model an operator's commands.

// maxRecoveryCount allows two recoveries for the majority, and two for the shards that then turn out blocked.
const maxRecoveryCount = 4

// pauseWorkers runs `ceres pause` on d, and `ceres resume` after duration or when the faults stop.
func (s *simulation) pauseWorkers(d *device, duration time.Duration) {
	p := d.process
	if p == nil || p.isLeaving || p.workersPausedUntil > s.now {
		return
	}
	s.tracef("%s pauses its workers for %v", d.name, duration)
	p.workersPausedUntil = s.now + duration
	p.scheduleCallback(0, func() {
		// Repeated pauses of the process can put this callback after resumeWorkers.
		if p.workersPausedUntil > p.now {
			p.core.Pause(func() {})
		}
	})
	p.scheduleCallback(duration, p.resumeWorkers)
}

func (p *process) resumeWorkers() {
	if p.workersPausedUntil <= p.now && !p.isLeaving {
		p.core.SetAcceptingJobs(true)
	}
}

// amend asks p for a policy change, and ignores the result.
func (p *process) amend(amendment membership.Amendment) {
	p.scheduleCallback(0, func() {
		p.tracef("%s is asked for the amendment %s", p.device.name, p.simulation.formatValue(amendment))
		p.core.Amend(amendment, func(error) {})
	})
}

// revokeDevice revokes d, which keeps running, through another device.
func (w *swarm) revokeDevice(d *device) {
	if p := w.drawProcess(isJoined); p != nil && w.mayRemove(d) {
		d.isRevoked = true
		p.amend(membership.Amendment{Revoked: []model.DeviceID{d.id}})
	}
}

func (s *simulation) recordPermanentLeave(p *process) {
	p.device.hasAskedToLeave, s.field.isLeavePermanent[p.peer.Incarnation] = true, true
	s.field.leavingProcesses = append(s.field.leavingProcesses, p)
	s.field.recordLeavingMembers(s.latestView)
	s.markImpaired(p.device.slot, s.now)
	p.isLeaving = true
}

// leavePermanently runs `ceres leave` on d and stops it before the handover. Like every stopped device, it may start again.
func (s *simulation) leavePermanently(d *device) {
	p := d.process
	if p == nil || p.isLeaving || !p.isMember() {
		return
	}
	s.recordPermanentLeave(p)
	p.scheduleCallback(0, func() {
		p.tracef("%s asks to leave permanently", d.name)
		p.core.LeavePermanently(func(err error) {
			if err == nil {
				p.scheduleExit(s.crashDevice)
			} else {
				p.isLeaving = false
				p.resumeWorkers() // A pause may have ended during the attempt.
			}
		})
	})
}

// resizeField runs `ceres resize` on p, and calls done with the result.
func (p *process) resizeField(done func(error)) {
	p.tracef("%s is asked to resize the field", p.device.name)
	p.core.SurveyMembers(func(survey membership.Survey) {
		p.scheduleCallback(0, func() {
			p.simulation.field.openResizeCount++
			p.core.Amend(membership.Amendment{ResizesField: true, Silent: survey.Silent}, func(err error) {
				p.tracef("%s ends its resize with error %v", p.device.name, err)
				if err == nil {
					p.simulation.field.openResizeCount--
				}
				done(err)
			})
		})
	})
}

// resizeFieldAnywhere runs `ceres resize` on any side of a partition, whether it is needed or not.
func (w *swarm) resizeFieldAnywhere() {
	if p := w.drawProcess(isJoined); p != nil {
		p.scheduleCallback(0, func() { p.resizeField(func(error) {}) })
	}
}

// trustRestartedDisks applies the mild recovery step, whether it is needed or not, if its premise holds: no disk is old.
func (w *swarm) trustRestartedDisks() {
	if p := w.drawProcess(isJoined); p != nil && len(w.hasOldDisk) == 0 {
		w.recovering = append(w.recovering, p)
		p.scheduleCallback(0, func() {
			p.tracef("%s is asked for the mild recovery step", p.device.name)
			p.core.Amend(membership.Amendment{TrustsRestarted: true}, func(error) {
				index := slices.Index(w.recovering, p)
				w.recovering = slices.Delete(w.recovering, index, index+1)
			})
		})
	}
}

// refuses reports whether the transport of p rejects the key or the release of id.
func (p *process) refuses(id model.DeviceID) bool {
	return isJoined(p) && (p.core.GetView().Policy.IsRevoked(id) || p.lacksFeatureLevel(id))
}

// findRecoverableExemption returns the exemption that only a recovery can end, the most severe first, or "".
func (s *simulation) findRecoverableExemption() Exemption {
	reachable := s.getReachableRegion()
	exemption := reachable.findMeshExemption()
	if exemption == exemptionNoWorker || !slices.ContainsFunc(reachable.listProcesses(), s.isListed) {
		return ""
	}
	for index := 0; !exemption.lacksViewMajority() && exemption != exemptionNoFieldMajority && exemption != exemptionShardBlocked && index < s.tuning.ShardCount; index++ {
		if found := reachable.findShardExemption(model.Shard(index)); found == exemptionShardBlocked || exemption == "" {
			exemption = found
		}
	}
	return exemption
}

// isListed reports whether the newest view that a reachable device has installed lists the device of p.
func (s *simulation) isListed(p *process) bool {
	if !isJoined(p) {
		return false
	}
	_, member := p.core.GetView().FindMember(p.device.id)
	return member != nil && !slices.ContainsFunc(s.listReachableProcesses(), func(other *process) bool {
		return isJoined(other) && other.core.GetView().Epoch > p.core.GetView().Epoch
	})
}

// verifyRecovery runs `ceres recover` if destroyed devices have left an exemption, and then demands progress without any.
// The mild step must suffice wherever a plain majority is there, and then must keep every promise unless a disk is old.
func (s *simulation) verifyRecovery() {
	recoveryCount := 0
	for ; recoveryCount < maxRecoveryCount; recoveryCount++ {
		exemption := s.findRecoverableExemption()
		isSevere := exemption.lacksViewMajority() || exemption == exemptionShardBlocked
		if exemption == "" {
			break
		}
		s.tracef("RECOVERING from %s", exemption)
		s.applyExemption(exemption, true)
		s.runUntil(history.CommitTimeout, func() bool {
			return !slices.ContainsFunc(s.listReachableProcesses(), func(p *process) bool { return len(p.requests) > 0 })
		})
		if isSevere || len(s.hasOldDisk) > 0 && exemption != exemptionNoFieldMajority {
			s.abandonLostState()
		}
		s.recoverMesh(isSevere, exemption == exemptionNoFieldMajority)
		for _, job := range s.jobs {
			job.holders = nil
		}
	}
	if recoveryCount > 0 {
		s.hasRecovered = true
		s.verifyProgress()
	}
}

// abandonLostState forgets what a recovery may lose: the views that no reachable device has, and each job
// that none holds as committed and no reachable member of its group holds with its latest write.
func (s *simulation) abandonLostState() {
	survivors, epoch := slices.DeleteFunc(s.listReachableProcesses(), func(p *process) bool { return !isJoined(p) }), model.Epoch(0)
	for _, job := range s.jobs {
		for _, p := range survivors {
			record := p.device.readRecord(job.key)
			if record.GetStage() == model.StageCommitted || p.core.GetView().GetGroup(job.key.GetShard()).FindDevice(p.device.id) >= 0 && job.isPreservedBy(record) {
				job.holders = append(job.holders, p.device.id)
			}
		}
	}
	s.giveUpJobs(func(job *trackedJob) bool { return len(job.holders) == 0 })
	for _, p := range survivors {
		if p.core.GetView().Epoch > epoch {
			s.latestView, epoch = p.core.GetView(), p.core.GetView().Epoch
		}
	}
	s.forgetViewsAfter(epoch)
}

// abandonJobsOfRevokedHolders follows a revocation that was accepted before a recovery and is decided during it.
func (s *simulation) abandonJobsOfRevokedHolders(policy *model.Policy) {
	s.giveUpJobs(func(job *trackedJob) bool {
		return len(job.holders) > 0 && !slices.ContainsFunc(job.holders, func(id model.DeviceID) bool { return !policy.IsRevoked(id) })
	})
}

// giveUpJobs ends all checks of the jobs for which isLost is true.
func (s *simulation) giveUpJobs(isLost func(*trackedJob) bool) {
	s.jobs = slices.DeleteFunc(s.jobs, func(job *trackedJob) bool {
		job.isGivenUp = isLost(job)
		if job.isGivenUp {
			s.applyExemption(exemptionGivenUp, job.isSaved)
			s.exemptForever(job)
		}
		return job.isGivenUp
	})
}

// recoverMesh applies one recovery step through a listed device. If isSevere, it abandons the devices that
// the mesh itself names as missing. If isResize, it only resizes the field.
func (s *simulation) recoverMesh(isSevere, isResize bool) {
	var p *process
	s.runUntil(history.CommitTimeout, func() bool {
		p = s.drawProcess(func(p *process) bool { return isReachable(p) && s.isListed(p) })
		return p != nil
	})
	if p == nil {
		s.fail("no-progress", "no reachable device can run a recovery")
		return
	}
	amendment := membership.Amendment{TrustsRestarted: true}
	if isSevere {
		amendment.Abandoned = s.listMissingDevices(p)
	}
	s.tracef("%s runs the recovery %s", p.device.name, s.formatValue(amendment))
	epoch, err := s.latestView.Epoch, errors.New("no answer")
	s.callCore(p, func(done func()) {
		if finish := func(result error) { err = result; done() }; isResize {
			p.resizeField(finish)
		} else {
			p.core.Amend(amendment, finish)
		}
	})
	// The first view of a recovery may be one that was accepted earlier, and that needs another recovery.
	if err != nil && !p.isStopped && s.latestView.Epoch == epoch {
		s.fail("no-progress", "the recovery on %s has failed: %v", p.device.name, err)
	}
	s.runFor(minExcuseDelay)
}

// listMissingDevices returns the unreachable devices that p reports as silent or as awaited by a shard.
func (s *simulation) listMissingDevices(p *process) []model.DeviceID {
	var named []model.DeviceID
	hasQuorum := false
	s.callCore(p, func(done func()) {
		p.core.SurveyMembers(func(survey membership.Survey) {
			hasQuorum = survey.HasQuorum
			for _, member := range survey.Silent {
				named = append(named, member.Device)
			}
			done()
		})
	})
	if hasQuorum {
		named = nil
		s.callCore(p, func(done func()) {
			p.core.ListPage(model.ListFilter{IsProbe: true}, model.JobKey{}, 1<<30, func(page model.ListPage) {
				for _, failure := range page.Failures {
					named = append(named, failure.AwaitedDevices...)
				}
				done()
			})
		})
	}
	slices.SortFunc(named, model.DeviceID.Compare)
	return slices.DeleteFunc(slices.Compact(named), func(id model.DeviceID) bool { return s.findReachableProcess(id) != nil })
}

// callCore runs call as a step of p, and advances time until it is done or p has stopped.
func (s *simulation) callCore(p *process, call func(done func())) {
	isDone := false
	p.scheduleCallback(0, func() { call(func() { isDone = true }) })
	if !s.runUntil(history.CommitTimeout, func() bool { return isDone || p.isStopped }) {
		s.fail("no-progress", "%s has not answered an operator's command in %v", p.device.name, history.CommitTimeout)
	}
}
