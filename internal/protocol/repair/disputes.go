package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// Each disputeCheckInterval, up to maxCheckedDisputes disputed records are compared with their jobs' outcomes.
	disputeCheckInterval = time.Second
	maxCheckedDisputes   = 1024
	// No disputed record enters the register while that has maxPendingRecords, so that its table has room for new jobs.
	maxPendingRecords = 8192
	// Disputes keep a device from being ready until none has ended for disputeStallTimeout, as in a blocked shard.
	disputeStallTimeout = 3 * machine.DisputeDelay
	// For outputHolderDelay after its admission, a device that lacks an output expects its holders to be still joining.
	outputHolderDelay = 2 * machine.DisputeDelay
	// Outside a merge, new disputes are reported only after unmergedReportDelay. Those after a power cut end sooner, and their groups have them.
	unmergedReportDelay = 5 * time.Second
)

// makeUncommitted returns a committed record as the Done that it was. Any later ballot overrides that.
func makeUncommitted(record *model.Record) *model.Record {
	uncommitted := *record
	uncommitted.IsCommitted = false
	return &uncommitted
}

// disputeRecord withdraws the committed record of key, which the group lacks. Its takeover then
// either commits the outcome again or learns another, and checkDisputes tells which (C7).
func (r *Repair) disputeRecord(key model.JobKey) {
	record := r.ledger.GetCommitted(key)
	if record == nil {
		return
	}
	r.ledger.DisputeCommitted(key, record)
	r.obtainShard(key.GetShard()).disputeCount++
	r.records.MergeRecord(key, makeUncommitted(record))
	r.scheduleDisputeCheck()
}

func (r *Repair) scheduleDisputeCheck() {
	r.env.AdvanceTimer(&r.disputeTimer, disputeCheckInterval, r.checkDisputes)
}

// isPayloadLost reports whether this device has passed a disputed record to its register, and can neither supply nor compute the output.
// The record stays disputed, so that a later outcome is compared with it, but waiting for this device ends nothing.
func (r *Repair) isPayloadLost(key model.JobKey, record *model.Record) bool {
	if !r.lacksPayload(record) || r.ledger.HasCommitted(key) || r.records.NeedsRecord(key, makeUncommitted(record)) {
		return false
	}
	return !record.IsDone() || r.env.Now() >= r.admittedAt+outputHolderDelay
}

// lacksPayload reports whether this device has neither the output of record nor the blobs to compute it.
func (r *Repair) lacksPayload(record *model.Record) bool {
	lacksFile := func(ref model.BlobRef) bool { return !r.env.Host.HasBlobFile(ref) }
	return slices.ContainsFunc(record.ListRequiredBlobs(), lacksFile) && (!record.IsDone() || record.HasBlobOutput() && lacksFile(record.Outcome.OutputRef))
}

// FillDisputeStatus sets the fields of status that depend on disputed records.
func (r *Repair) FillDisputeStatus(status *model.Status) {
	r.ledger.ScanDisputed(model.JobKey{}, func(key model.JobKey, record *model.Record) bool {
		switch {
		case !r.isPayloadLost(key, record):
			status.HasDisputes = true
		case mayBeConfirmed(record):
			status.HasLostPayload = true
		}
		return !status.HasDisputes
	})
	if status.HasDisputes && r.env.Now() < max(r.admittedAt, r.disputeEndedAt)+disputeStallTimeout {
		status.IsReady = false
	}
}

// isTakeoverDue reports whether a disputed record may enter the register.
func (r *Repair) isTakeoverDue(record *model.Record) bool {
	delay := machine.DisputeDelay
	if !record.IsDone() {
		delay *= 2
	}
	return r.records.GetPendingCount() < maxPendingRecords && (record.IsCommitted || r.env.IsMember && r.env.Now() >= r.admittedAt+delay)
}

// checkDisputes ends the disputes whose jobs have committed, and passes the other records to the register.
func (r *Repair) checkDisputes() {
	from := r.nextDispute
	var records []*model.Record
	r.nextDispute, r.hasWithheldRecord = model.JobKey{}, r.hasWithheldRecord && from != model.JobKey{}
	r.ledger.ScanDisputed(from, func(key model.JobKey, record *model.Record) bool {
		if len(records) == maxCheckedDisputes {
			r.nextDispute = key
			return false
		}
		records = append(records, record)
		return true
	})
	var superseded []*model.Record
	for _, record := range records {
		key := model.HashJobID(record.ID)
		switch committed := r.ledger.GetCommitted(key); {
		case committed == nil && r.isTakeoverDue(record):
			r.records.MergeRecord(key, makeUncommitted(record))
		case committed == nil:
			r.hasWithheldRecord = r.hasWithheldRecord || r.records.NeedsRecord(key, makeUncommitted(record))
		case committed.Spec == record.Spec && (!record.IsDone() || committed.Outcome.ExecutionID == record.Outcome.ExecutionID), record.IsPlaceholder():
			r.endDispute(record)
		default:
			superseded = append(superseded, record)
		}
	}
	if r.nextDispute == (model.JobKey{}) && !r.hasWithheldRecord {
		r.adoptFormerDevice()
	}
	if !r.isKeepingSuperseded {
		r.keepSuperseded(superseded)
	}
	r.updateUnmergedReport(records, r.nextDispute == model.JobKey{})
	r.env.LocalMergeStage = r.findMergeStage()
	// Saved jobs wait longest for their takeovers. A report that names them all pauses only their shards.
	isReported := from == model.JobKey{} && r.nextDispute == model.JobKey{} && r.env.Now() >= r.env.UnmergedReport.DueAt
	if r.env.LocalMergeStage == machine.MergingSavedJobs && isReported {
		r.env.LocalMergeStage = machine.MergeFinished
	}
	if len(records) > 0 || from != (model.JobKey{}) || r.env.LocalMergeStage != machine.MergeFinished {
		r.scheduleDisputeCheck()
	}
}

// findMergeStage returns which of this device's records their groups may still lack, while the mesh waits for those (V7).
func (r *Repair) findMergeStage() (stage machine.MergeStage) {
	if !r.env.MayLackJobs() || r.env.IsMember && r.env.Now() >= max(r.admittedAt, r.env.Merge.StartedAt, r.disputeEndedAt)+disputeStallTimeout {
		return machine.MergeFinished
	}
	// Ledger.LeaveHistory leaves the records from before the fork committed, in shards that have never been checked.
	isUnchecked := func(s *shard) bool { return s != nil && s.getCheckedEpoch() == 0 && r.ledger.GetNextSequence(s.id) > 0 }
	if r.ledger.GetFormerDevice() != nil && slices.ContainsFunc(r.shards, isUnchecked) {
		return machine.MergingOutcomes
	}
	r.ledger.ScanDisputed(model.JobKey{}, func(key model.JobKey, record *model.Record) bool {
		switch {
		case r.isPayloadLost(key, record):
		case record.IsDone():
			stage = machine.MergingOutcomes
		default:
			stage = machine.MergingSavedJobs
		}
		return stage != machine.MergingOutcomes
	})
	return stage
}

// updateUnmergedReport adds the next records of a pass over the disputes. Those that an earlier process has left are due at once.
func (r *Repair) updateUnmergedReport(records []*model.Record, isEndOfPass bool) {
	report := &r.env.UnmergedReport
	for _, record := range records {
		if key := model.HashJobID(record.ID); r.isUnmerged(key, record) {
			report.CurrentPass.AppendJob(key, record.ID)
		}
	}
	if isEndOfPass {
		report.PreviousPass, report.CurrentPass = report.CurrentPass, model.UnmergedJobs{}
	}
	if report.IsIdle {
		report.DueAt = r.env.Now() + unmergedReportDelay
	}
	report.IsIdle = len(report.PreviousPass.Shards) == 0 && len(report.CurrentPass.Shards) == 0
}

// isUnmerged reports whether the group may lack the job of a disputed record that may have been confirmed, and can still commit.
func (r *Repair) isUnmerged(key model.JobKey, record *model.Record) bool {
	if !mayBeConfirmed(record) || r.ledger.HasCommitted(key) || r.isPayloadLost(key, record) {
		return false
	}
	// A job that has been saved again is listed, however long it waits for a worker.
	pending := r.ledger.GetPending(key)
	if pending != nil && pending.Receipt != nil && pending.Ballot.Epoch >= r.getVerificationEpoch() {
		return false
	}
	return record.IsDone() || !r.records.PollSavedState(key, r.getVerificationEpoch())
}

// mayBeConfirmed reports whether a client may know of a disputed record. A Saved loses its flag with its history, so any may have been confirmed.
func mayBeConfirmed(record *model.Record) bool { return record.IsCommitted || record.HasInput() }

func (r *Repair) endDispute(record *model.Record) {
	r.ledger.DeleteDisputed(record)
	r.disputeEndedAt = r.env.Now()
}

// keepSuperseded hands records to the operator one after another. Each stays disputed until the host has saved it.
func (r *Repair) keepSuperseded(records []*model.Record) {
	r.isKeepingSuperseded = len(records) > 0
	if len(records) == 0 {
		return
	}
	record := records[0]
	r.env.Host.KeepSuperseded(record, func(err error) {
		if err != nil {
			r.env.Logger.Error("an outcome that the mesh has replaced could not be saved", "job_id", record.ID, "error", err)
			r.isKeepingSuperseded = false
			return
		}
		r.env.Logger.Error("after a recovery or a fork the mesh has committed another outcome of a job; this device's own is set aside", "job_id", record.ID)
		r.endDispute(record)
		r.keepSuperseded(records[1:])
	})
}
