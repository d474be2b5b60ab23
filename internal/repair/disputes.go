package repair

import (
	"time"

	"cepheid.example/ceres/internal/model"
)

const (
	// Each disputeCheckInterval, up to maxCheckedDisputes disputed records are compared with their jobs' outcomes.
	disputeCheckInterval = time.Second
	maxCheckedDisputes   = 1024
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

// checkDisputes ends the disputes whose jobs have committed.
func (r *Repair) checkDisputes() {
	from := r.nextDispute
	var records []*model.Record
	r.nextDispute = model.JobKey{}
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
		switch committed := r.ledger.GetCommitted(model.HashJobID(record.ID)); {
		case committed == nil:
		case committed.Outcome.ExecutionID == record.Outcome.ExecutionID:
			r.ledger.DeleteDisputed(record)
		default:
			superseded = append(superseded, record)
		}
	}
	if !r.isKeepingSuperseded {
		r.keepSuperseded(superseded)
	}
	if len(records) > 0 || from != (model.JobKey{}) {
		r.scheduleDisputeCheck()
	}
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
		r.env.Logger.Error("after a recovery the mesh has committed another outcome of a job; this device's own is set aside", "job_id", record.ID)
		r.ledger.DeleteDisputed(record)
		r.keepSuperseded(records[1:])
	})
}
