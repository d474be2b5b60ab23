package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// forgottenViewCount views make the mesh forget a group: they outlast the views since a checkpoint (C5).
const forgottenViewCount = 130

// runLateReturn lets a severe recovery give up a shard while one holder is off or cut off, resubmits half of
// its jobs, and brings the holder back. The others must regain their outcomes, and no job may show two (C7).
func runLateReturn(s *simulation) {
	s.tuning.ShardCount, s.groupSize = 1, drawChoice(s.random, 3, 5, 7)
	s.executor.blobOutputThreshold, s.executor.blobSize = 64, 64<<10
	s.formMesh(max(s.options.DeviceCount, 3*s.groupSize))
	for range 8 {
		job := s.createJob()
		s.sendRequest(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), clientTimeout, func(model.Answer) {})
	}
	s.runFor(clientTimeout)
	shard := s.jobs[0].key.GetShard()
	holder := s.listGroupDevices(s.latestView.GetGroup(shard))[0]
	holder.process.scheduleCallback(0, func() { holder.process.Sync(func() {}) })
	s.runFor(time.Second)
	originals := map[*trackedJob]*model.Record{}
	lostJobs := slices.DeleteFunc(slices.Clone(s.jobs), func(job *trackedJob) bool {
		originals[job] = holder.readRecord(job.key)
		return job.key.GetShard() != shard || originals[job].GetStage() != model.StageCommitted
	})
	isSwitchedOff := s.random.drawChance(0.5)
	if isSwitchedOff {
		s.crashDevice(holder)
	} else {
		s.startPartition(s.selectDevices(holder), false, time.Hour)
	}
	s.abandonShard(shard, holder, lostJobs)

	var expectedIDs []string
	for _, job := range lostJobs[:(len(lostJobs)+1)/2] {
		expectedIDs = append(expectedIDs, job.id)
		s.sendRequest(s.drawOtherProcess(holder), job, s.createPayload(job, sharedProgram, 8), clientTimeout, func(model.Answer) {})
	}
	s.runFor(clientTimeout)
	s.healAllPartitions()
	s.startDevice(holder)
	s.scheduleRepeatedly(30, 3*time.Second, func() {
		// Until a running holder has heard of the recovery, it is as cut off as before.
		if isSwitchedOff || holder.process.core.GetView().Policy.AbandonedBefore != 0 {
			s.sendRequest(drawChoice(s.random, holder.process, s.drawOtherProcess(holder)), drawChoice(s.random, lostJobs...), nil, 0, func(model.Answer) {})
		}
	})
	s.runFor(history.CommitTimeout)
	s.finishScenario()

	for _, job := range lostJobs {
		for _, d := range s.listGroupDevices(s.latestView.GetGroup(shard)) {
			record := d.readRecord(job.key)
			if record.GetStage() != model.StageCommitted {
				s.fail("lost-job", "%s has not committed job %s", d.name, job.id)
			} else if isOriginal := record.Outcome.ExecutionID == originals[job].Outcome.ExecutionID; isOriginal == slices.Contains(expectedIDs, job.id) {
				s.fail("second-outcome", "%s holds the first outcome of job %s: %t", d.name, job.id, isOriginal)
			}
		}
	}
	slices.Sort(expectedIDs)
	if reported := slices.Sorted(slices.Values(holder.supersededIDs)); !slices.Equal(reported, expectedIDs) {
		s.fail("unreported-conflict", "%s reports jobs %q as superseded; expected %q", holder.name, reported, expectedIDs)
	}
}

func (p *process) KeepSuperseded(record *model.Record, done func(error)) {
	p.device.supersededIDs = append(p.device.supersededIDs, record.ID)
	if f := p.simulation.fork; f != nil {
		f.superseded = append(f.superseded, record)
		if record.HasBlobOutput() && p.HasBlobFile(record.Outcome.OutputRef) {
			f.supersededOutputs = append(f.supersededOutputs, record.Outcome.OutputRef)
		}
	}
	p.scheduleCallback(p.simulation.syncTime, func() { done(nil) })
}

func (p *process) KeepSupersededOutput(_ string, output model.BlobRef, done func(error)) {
	if f := p.simulation.fork; f != nil && p.HasBlobFile(output) {
		f.supersededOutputs = append(f.supersededOutputs, output)
	}
	p.scheduleCallback(p.simulation.syncTime, func() { done(nil) })
}

func (s *simulation) drawOtherProcess(excluded *device) *process {
	return s.drawProcess(func(p *process) bool { return p.device != excluded && p.isMember() })
}

// forgetAnswers makes the clients of jobs count as never answered, under exemption.
func (s *simulation) forgetAnswers(jobs []*trackedJob, exemption Exemption) {
	for _, job := range jobs {
		s.applyExemption(exemption, job.isSaved || job.isCommitted)
		job.writes, job.isSaved, job.isCommitted = nil, false, false
		for index, operation := range s.history.Operations {
			if operation.JobID == job.id {
				operation.Status, operation.ReportedSpec, operation.Outcome = history.StatusUnavailable, history.Fingerprint{}, history.Outcome{}
				s.history.Operations[index] = operation
			}
		}
	}
}

// abandonShard destroys and abandons every copy of shard but that of holder, once the mesh has forgotten that one.
// The clients of lostJobs then count as never answered.
func (s *simulation) abandonShard(shard model.Shard, holder *device, lostJobs []*trackedJob) {
	s.runFor(30 * time.Second)
	for endEpoch := s.latestView.Epoch + forgottenViewCount; s.latestView.Epoch < endEpoch; s.runFor(2 * time.Second) {
		s.restartDevice(s.drawOtherProcess(holder).device)
	}
	s.runFor(30 * time.Second)
	var amendment membership.Amendment
	for _, d := range s.listDevices() {
		if d != holder && slices.ContainsFunc(lostJobs, func(job *trackedJob) bool { return d.readRecord(job.key) != nil }) {
			amendment.Abandoned = append(amendment.Abandoned, d.id)
			s.destroyDevice(d)
		}
	}
	s.forgetAnswers(lostJobs, exemptionGivenUp)
	s.runFor(30 * time.Second)
	s.drawOtherProcess(holder).amend(amendment)
	s.runFor(history.CommitTimeout)
	if awaited := s.listGroupDevices(s.latestView.GetGroup(shard))[0].process.core.GetStatus().AwaitedDevices; len(awaited) > 0 {
		s.fail("no-progress", "shard %d awaits %d devices after the severe step", shard, len(awaited))
	}
}
