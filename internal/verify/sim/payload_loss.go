package sim

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// The functions of this file decide whether lost blobs exempt a job.

var (
	// exemptionUnsavedPayloadLost is for a job that was never reported as saved, of which nothing is promised.
	exemptionUnsavedPayloadLost = defineExemption("unsaved-payload-lost")
	// exemptionIrreproducible is for a Done whose output no member has and no worker's architecture computes.
	exemptionIrreproducible = defineExemption("irreproducible-output")
	// exemptionInputLost and exemptionOutputLost apply only if the premise of P1 is broken.
	exemptionInputLost  = defineExemption("input-lost")
	exemptionOutputLost = defineExemption("output-lost")
)

// hasHalfOfCopiesFailed reports whether at least half of a group of job, since its
// first confirmed write, is missing, has run from an old disk or had a damaged copy of ref.
func (s *simulation) hasHalfOfCopiesFailed(job *trackedJob, ref model.BlobRef, isMissing func(model.DeviceID) bool) bool {
	var epoch model.Epoch // A mesh of one sends no message that shows a confirmation.
	if index := slices.IndexFunc(job.writes, func(w write) bool { return w.isConfirmed }); index >= 0 {
		epoch = job.writes[index].ballot.Epoch
	}
	return s.hasHalfOfGroupFailed(job.key.GetShard(), epoch, func(id model.DeviceID) bool {
		return isMissing(id) || slices.Contains(s.damagedCopies[ref.Digest], id)
	})
}

func (s *simulation) isUnreachable(id model.DeviceID) bool { return s.findReachableProcess(id) == nil }

// listReachableMembers returns the reachable devices in the group of job.
func (s *simulation) listReachableMembers(job *trackedJob) []*device {
	return slices.DeleteFunc(s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard())), func(d *device) bool { return !isReachable(d.process) })
}

// isPayloadLost reports whether lost blobs exempt job from progress.
func (s *simulation) isPayloadLost(job *trackedJob) bool {
	exemption := s.findPayloadExemption(job)
	return s.applyExemption(exemption, exemption != "")
}

// findPayloadExemption returns why a member's record of job can be finished neither from its output nor from its input, or "".
func (s *simulation) findPayloadExemption(job *trackedJob) Exemption {
	if s.hasCommittedCopy(job) {
		return ""
	}
	members := s.listReachableMembers(job)
	isLost := func(ref model.BlobRef) bool {
		return !slices.ContainsFunc(members, func(d *device) bool { return d.hasIntactBlob(ref) })
	}
	for _, d := range members {
		record := d.readRecord(job.key)
		if record == nil || record.HasBlobOutput() && !isLost(record.Outcome.OutputRef) {
			continue
		}
		if record.HasBlobOutput() && !s.canReproduce(record.Outcome.OutputRef) {
			return exemptionIrreproducible
		}
		for _, ref := range slices.DeleteFunc(record.ListRequiredBlobs(), func(ref model.BlobRef) bool { return !isLost(ref) }) {
			if !job.isSaved && s.wasDamaged(ref) {
				return exemptionUnsavedPayloadLost
			}
			if s.hasHalfOfCopiesFailed(job, ref, s.isUnreachable) {
				return exemptionInputLost
			}
		}
	}
	return ""
}

// canReproduce reports whether a reachable worker computes the blob output ref.
func (s *simulation) canReproduce(ref model.BlobRef) bool {
	return !s.executor.hasTwoArchitectures && s.executor.faulty.errorProbability == 0 || slices.ContainsFunc(s.listReachableProcesses(), func(p *process) bool {
		_, speed := s.executor.getCapacity(p.device.slot)
		return speed > speedInterpreter && !p.mayBeExcluded() && s.executor.varyOutput(ref, p.device) == ref
	})
}

// isOutputLost reports whether no reachable device holds committed job with its blob output ref, and whether P1 allows that.
func (s *simulation) isOutputLost(job *trackedJob, ref model.BlobRef) bool {
	isHeld := slices.ContainsFunc(s.listReachableProcesses(), func(p *process) bool { return p.device.holdsOutput(job, ref) })
	return s.applyExemption(exemptionOutputLost, !isHeld && s.hasHalfOfCopiesFailed(job, ref, s.isUnreachable))
}

// checkOutput checks that a committed output is on a device with its record (C6).
func (s *simulation) checkOutput(job *trackedJob, devices []*device) {
	for _, d := range devices {
		if record := d.readRecord(job.key); record != nil && record.IsCommitted {
			ref := record.Outcome.OutputRef
			if !ref.IsInline() && !slices.ContainsFunc(devices, func(holder *device) bool { return holder.holdsOutput(job, ref) }) &&
				!s.applyExemption(exemptionOutputLost, s.hasHalfOfCopiesFailed(job, ref, s.isDestroyed)) {
				s.fail("lost-output", "no device holds committed job %s with its output", job.id)
			}
			return
		}
	}
}

// holdsOutput reports whether d has the blob ref intact, and a record of job that keeps it from being collected.
func (d *device) holdsOutput(job *trackedJob, ref model.BlobRef) bool {
	if !d.hasIntactBlob(ref) {
		return false
	}
	record := d.readRecord(job.key)
	return record.IsDone() && record.Outcome.OutputRef == ref
}

// checkPayload checks that the uncommitted record that p holds for a confirmed write has what it takes to commit the job (J3, C6).
func (s *simulation) checkPayload(p *process, job *trackedJob, confirmed *write, record *model.Record) {
	switch {
	case !confirmed.isDone && record.HasBlobOutput() && !record.KeepsInput && !s.applyExemption(exemptionWithdrawnInput, s.isWithdrawn(job, record)):
		s.fail("missing-input", "%s covers saved job %s, but holds it as an uncommitted Done without the input", p.device.name, job.id)
	case slices.ContainsFunc(record.ListRequiredBlobs(), func(ref model.BlobRef) bool { return !p.HasBlobFile(ref) && !s.wasDamaged(ref) }) &&
		!s.applyExemption(exemptionWithdrawnBlob, s.isWithdrawn(job, record)):
		s.fail("missing-blob", "%s covers job %s, but lacks one of its blobs", p.device.name, job.id)
	}
}
