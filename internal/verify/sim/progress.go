package sim

import (
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	// maxVerifiedJobs bounds the committed jobs that a verification reads again.
	maxVerifiedJobs = 10_000
	// maxProbeCount bounds the new jobs that a verification submits.
	maxProbeCount        = 256
	probeInputSize       = 16
	verificationInterval = time.Millisecond
	verificationWait     = 2 * time.Second
	minExcuseDelay       = 20 * time.Second
)

// stopFaults makes the environment stable, and lets pauses and leaves finish. Stopped devices stay off.
func (s *simulation) stopFaults() {
	s.tracef("FAULTS STOP")
	s.onSend, s.onExecution, s.hasFaultsStopped = nil, nil, true
	s.faultPhase++
	s.healAllPartitions()
	s.linkFaults = nil
	s.link.lossProbability, s.link.longDelayProbability = min(s.link.lossProbability, fieldLink.lossProbability), 0
	s.executor.failureProbability = 0
	for _, d := range s.listDevices() {
		d.diskFullUntil, d.diskSlowUntil = min(d.diskFullUntil, s.now), 0
		d.slot.smallMTUUntil = 0
		if p := d.process; p != nil && p.workersPausedUntil > s.now {
			p.workersPausedUntil = s.now
			p.scheduleCallback(0, p.resumeWorkers)
		}
	}
	isBusy := func(p *process) bool { return p.isPaused() || p.isLeaving }
	if !s.runUntil(history.CommitTimeout, func() bool { return !slices.ContainsFunc(s.listReachableProcesses(), isBusy) }) {
		s.fail("no-progress", "Core.Leave has not finished in %v", history.CommitTimeout)
	}
	for _, impaired := range s.slots {
		impaired.impairedUntil = min(impaired.impairedUntil, s.now)
	}
}

// verifyProgress demands, from now on and among the reachable devices, that
// every saved job commits within 60 s although nobody asks for it; and then that
// reads resolve, new jobs commit, every device is ready and every committed job
// is on its whole group. Only a lost majority, shard or payload excuses a stall.
func (s *simulation) verifyProgress() {
	s.tracef("VERIFYING PROGRESS")
	s.checkAccounting()
	var pending []*trackedJob
	answeredCount, requestCount := 0, len(s.history.Operations)
	var stall string
	isExempt := s.makeExcuseCache()
	s.runUntil(history.CommitTimeout, func() bool {
		for answeredCount < requestCount && s.history.Operations[answeredCount].End != never {
			answeredCount++
		}
		pending = slices.DeleteFunc(append(pending[:0], s.jobs...), func(job *trackedJob) bool {
			return !job.isSaved || job.isCommitted || s.hasCommittedCopy(job)
		})
		stall = s.findStalledJob(pending, isExempt, "saved job %s of shard %d has not committed")
		return stall == "" && answeredCount == requestCount
	})
	if answeredCount < requestCount {
		s.fail("no-progress", "%v has no answer after %v", &s.history.Operations[answeredCount], history.CommitTimeout)
	}
	if stall == "" {
		stall = s.verifyService()
	} else {
		s.checkUnverifiedJobs(pending, isExempt)
	}
	exemption := s.getReachableRegion().findMeshExemption()
	s.statistics.IsMajorityLost = stall != "" && s.applyExemption(exemption, exemption == exemptionNoWorker || exemption != "" && !s.hasRecovered)
	if stall != "" && !s.statistics.IsMajorityLost {
		s.fail("no-progress", "%s after %v without faults; the latest view is %d", stall, history.CommitTimeout, s.latestView.Epoch)
	}
	s.runFor(0)
}

// checkUnverifiedJobs limits exemptionNoWorker: a mesh that lacks only a verifier must have committed
// each saved job that asks for no verification. pending holds the saved jobs that have not committed.
func (s *simulation) checkUnverifiedJobs(pending []*trackedJob, isExempt func(model.Shard) bool) {
	reachable := s.getReachableRegion()
	if reachable.findMeshExemption() != exemptionNoWorker || !s.hasCapableWorkers(reachable.listUnpausedWorkers(), false) {
		return
	}
	unverified := slices.DeleteFunc(slices.Clone(pending), func(job *trackedJob) bool {
		return slices.ContainsFunc(s.listReachableMembers(job), func(d *device) bool {
			record := d.readRecord(job.key)
			return record != nil && record.Spec.Parameters.NeedsVerification()
		})
	})
	if stall := s.findStalledJob(unverified, isExempt, "saved job %s of shard %d has not committed"); stall != "" {
		s.fail("no-progress", "%s after %v without faults, although it needs no verifier", stall, history.CommitTimeout)
	}
}

// isShardExempt reports whether unreachable devices exempt shard from progress. After a recovery they do not.
func (s *simulation) isShardExempt(shard model.Shard) bool {
	exemption := s.getReachableRegion().findShardExemption(shard)
	return s.applyExemption(exemption, exemption != "" && !s.hasRecovered)
}

// makeExcuseCache returns isShardExempt, memoized for each instant. It excuses nothing
// for the first minExcuseDelay, so that a blocked shard has been reported as such.
func (s *simulation) makeExcuseCache() func(model.Shard) bool {
	startTime, cacheTime, isLost := s.now, never, map[model.Shard]bool{}
	return func(shard model.Shard) bool {
		if s.now-startTime < minExcuseDelay {
			return false
		}
		if cacheTime != s.now {
			cacheTime, s.statistics.StalledShardCount = s.now, 0
			clear(isLost)
		}
		if _, isKnown := isLost[shard]; !isKnown {
			isLost[shard] = s.isShardExempt(shard)
			if isLost[shard] {
				s.statistics.StalledShardCount++
			}
		}
		return isLost[shard]
	}
}

// findStalledJob describes the first of jobs whose shard is not excused and whose payload is not lost, or returns "".
func (s *simulation) findStalledJob(jobs []*trackedJob, isExempt func(model.Shard) bool, format string) string {
	for _, job := range jobs {
		if shard := job.key.GetShard(); !isExempt(shard) && !s.isPayloadLost(job) {
			return fmt.Sprintf(format, job.id, shard)
		}
	}
	return ""
}

// verifyService runs the second half of verifyProgress and describes a stall, or returns "".
func (s *simulation) verifyService() string {
	s.statistics.StalledShardCount = 0
	jobs := s.selectJobsToVerify()
	readCount := len(jobs)
	for range min(s.tuning.ShardCount, maxProbeCount) {
		jobs = append(jobs, s.createJob())
	}
	endTime := s.now + time.Duration(len(jobs))*verificationInterval + history.CommitTimeout
	isResolved := make(map[*trackedJob]bool, len(jobs))
	resolve := func(job *trackedJob, payload *model.Job) {
		isResolved[job] = false
		s.resolveJob(job, payload, &endTime, func() { isResolved[job] = true })
	}
	for index, job := range jobs {
		var payload *model.Job
		if index >= readCount {
			payload = s.createPayload(job, sharedProgram, probeInputSize)
		}
		s.schedule(time.Duration(index)*verificationInterval, func() { resolve(job, payload) })
	}
	unreplicated := slices.Clone(jobs)
	isExempt := s.makeExcuseCache()
	findStall := func() string {
		var unresolved []*trackedJob
		for _, job := range jobs {
			if isResolved[job] && job.isSaved && !job.isCommitted {
				resolve(job, nil) // An earlier submission has taken effect after "not found".
			}
			if !isResolved[job] {
				unresolved = append(unresolved, job)
			}
		}
		if stall := s.findStalledJob(unresolved, isExempt, "job %s of shard %d is neither committed nor absent"); stall != "" {
			return stall
		}
		if stall := s.findUnreadyDevice(isExempt); stall != "" {
			return stall
		}
		unreplicated = slices.DeleteFunc(unreplicated, func(job *trackedJob) bool { return isResolved[job] && (!job.isCommitted || s.isReplicated(job)) })
		return s.findStalledJob(unreplicated, isExempt, "committed job %s of shard %d is missing on a member of its group")
	}
	s.runUntil(endTime-s.now, func() bool { return findStall() == "" })
	endTime = s.now
	return findStall()
}

// selectJobsToVerify returns all jobs that no client has seen committed, the oldest jobs and a random sample.
func (s *simulation) selectJobsToVerify() []*trackedJob {
	var jobs []*trackedJob
	probability := maxVerifiedJobs / 2 / float64(max(1, len(s.jobs)))
	for index, job := range s.jobs {
		if job.isSaved && !job.isCommitted || index < maxVerifiedJobs/2 || s.random.drawChance(probability) {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// resolveJob repeats a request through random reachable devices until the job is committed or not found.
func (s *simulation) resolveJob(job *trackedJob, payload *model.Job, endTime *time.Duration, done func()) {
	if s.now >= *endTime {
		return
	}
	retry := func() {
		s.schedule(s.random.drawDuration(verificationWait/8, verificationWait/2), func() { s.resolveJob(job, payload, endTime, done) })
	}
	p := s.drawProcess(isReachable)
	if p == nil {
		retry()
		return
	}
	s.sendRequest(p, job, payload, verificationWait, func(answer model.Answer) {
		switch answer.State {
		case model.StateCommitted:
			if s.isOutputAvailable(p.device, answer) || s.isOutputLost(job, answer.Outcome.OutputRef) {
				done()
			} else {
				retry()
			}
		case model.StateNotFound:
			done()
		default:
			retry()
		}
	})
}

// isOutputAvailable reports whether reader can obtain the output of a committed answer.
func (s *simulation) isOutputAvailable(reader *device, answer model.Answer) bool {
	ref := answer.Outcome.OutputRef
	if ref.IsInline() || reader.process == nil || reader.process.openBlob(ref) {
		return ref.IsInline() || reader.hasIntactBlob(ref)
	}
	source := reader.process.findBlobSource(ref, answer.Holders)
	return source != nil && source.process.openBlob(ref)
}

// findUnreadyDevice describes a reachable device that is no member, or a group
// member that is unreachable or no voter. It returns "" if there is none.
func (s *simulation) findUnreadyDevice(isExempt func(model.Shard) bool) string {
	for _, p := range s.listReachableProcesses() {
		if (!p.isMember() || !isJoined(p)) && !s.applyExemption(exemptionNoAddress, s.lacksAddress(p)) {
			return p.device.name + " is not a member"
		}
	}
	for index := range s.tuning.ShardCount {
		shard := model.Shard(index)
		for _, member := range s.latestView.GetGroup(shard).Members {
			p := s.findProcess(&member.Peer)
			if !isReachable(p) {
				return fmt.Sprintf("unreachable %s is still in the group of shard %d", s.getDeviceName(member.Device), shard)
			}
			if !s.isVoter(p, shard) && !isExempt(shard) {
				return fmt.Sprintf("%s is no voter in shard %d", p.device.name, shard)
			}
		}
	}
	return ""
}

// knowsNoReachablePeer reports whether p has no way to find the mesh. It has no discovery, the latest
// view lists its device at most as a running clone, and nothing is reachable of its contacts, its remembered peers, its
// view's members and their addresses, and the peers that sent it a message from a later view.
// Devices with one ID cannot exchange messages.
func (s *simulation) knowsNoReachablePeer(p *process) bool {
	if s.hasDiscovery || !isJoined(p) {
		return false
	}
	if _, listed := s.latestView.FindMember(p.device.id); listed != nil && !s.isRoutedToClone(p, listed) {
		return false
	}
	view, knownPeers := p.core.GetView(), slices.Clone(p.contacts)
	for _, member := range view.Members {
		knownPeers = append(knownPeers, member.Peer)
	}
	for sender, epoch := range p.senderEpochs {
		if epoch > view.Epoch {
			knownPeers = append(knownPeers, sender)
		}
	}
	return !slices.ContainsFunc(knownPeers, func(known model.Peer) bool {
		if other := s.findReachableProcess(known.Device); other != nil && known.Device != p.device.id {
			return true
		}
		other := s.findDestination(&model.Peer{Address: known.Address})
		return other != nil && other.id != p.device.id && isReachable(other.process)
	})
}

// isRoutedToClone reports whether, during a partition, all messages for the device ID of p go to
// listed, which is another reachable process.
func (s *simulation) isRoutedToClone(p *process, listed *model.Member) bool {
	if clone := s.findProcess(&listed.Peer); len(s.partitions) == 0 || clone == p || !isReachable(clone) {
		return false
	}
	return !slices.ContainsFunc(s.listReachableProcesses(), func(other *process) bool {
		learned := other.learnedPeers[p.device.id]
		return other.isMember() && learned != nil && learned.Address == p.device.address
	})
}

func (s *simulation) isVoter(p *process, shard model.Shard) bool {
	return p.core.GetCoverage(shard).GetPrefixEnd() >= s.latestView.GetGroup(shard).IntervalStart
}

// isReplicated reports whether every reachable member of job's group holds its outcome, with its output unless that is lost.
func (s *simulation) isReplicated(job *trackedJob) bool {
	for _, member := range s.latestView.GetGroup(job.key.GetShard()).Members {
		if p := s.findProcess(&member.Peer); isReachable(p) {
			s.checkCoverage(p, job)
			record := p.device.readRecord(job.key)
			if !record.IsDone() {
				return false
			}
			if ref := record.Outcome.OutputRef; !ref.IsInline() && !p.HasBlobFile(ref) && !s.isOutputLost(job, ref) {
				return false
			}
		}
	}
	return true
}
