package restore

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The devices with the record of a superseded outcome may be off, or may have given up its output before a holder returned.
// So each holder of an overflow copy passes it to its own host, and deletes it only afterwards (C7, C9).

// supersededCopyLifetime is the time for which a saved copy remains, so that those devices can save it beside the record.
const supersededCopyLifetime = 5 * time.Minute

// findSupersedingJobID returns the ID of the job of output if this member serves a committed record with another output, or "".
func (r *Restorer) findSupersedingJobID(output wire.JobOutput) string {
	if r.env.IsInGroup(output.Key.GetShard()) && !r.ledger.HasOutputBlob(output) {
		if record := r.records.GetCommitted(output.Key); record != nil {
			return record.ID
		}
	}
	return ""
}

// addSupersedingMember counts a member that has reported jobID for the output. It ignores an empty jobID.
func (o *auditedOutput) addSupersedingMember(jobID string) {
	if jobID != "" {
		o.jobID, o.supersedingCount = jobID, o.supersedingCount+1
	}
}

// releaseSupersededCopy saves an overflow copy whose job has another output, and deletes it in a later pass.
func (r *Restorer) releaseSupersededCopy(a *shardAudit, output auditedOutput) {
	savedAt, isSaved := r.supersededSavedAt[output.JobOutput]
	switch {
	case r.lacksBlobFile(output.Ref), isSaved && (a.isDeparting || r.env.Now() >= savedAt+supersededCopyLifetime):
		r.ledger.DeleteOverflowCopy(output.JobOutput)
		delete(r.supersededSavedAt, output.JobOutput)
	case !isSaved && !r.hasDisputedOutput(output.JobOutput):
		r.queueSupersededCopy(output)
	}
}

// hasDisputedOutput reports whether this device has the record of output too, and will save the two together.
func (r *Restorer) hasDisputedOutput(output wire.JobOutput) (isFound bool) {
	r.ledger.ScanDisputed(output.Key, func(key model.JobKey, record *model.Record) bool {
		isFound = key == output.Key && record.IsDone() && record.Outcome.OutputRef == output.Ref
		return key == output.Key && !isFound
	})
	return isFound
}

// RecordSavedOutput notes that the host has saved the file of a superseded output.
func (r *Restorer) RecordSavedOutput(output wire.JobOutput) {
	if r.ledger.HasOverflowCopy(output) {
		r.supersededSavedAt[output] = r.env.Now()
	}
}

func (r *Restorer) queueSupersededCopy(output auditedOutput) {
	if r.isSupersededQueued[output.JobOutput] {
		return
	}
	r.isSupersededQueued[output.JobOutput], r.supersededQueue = true, append(r.supersededQueue, output)
	if len(r.supersededQueue) == 1 {
		r.saveSupersededCopies()
	}
}

// saveSupersededCopies passes one copy at a time to the host. A later pass repeats a failed one.
func (r *Restorer) saveSupersededCopies() {
	output := r.supersededQueue[0]
	r.env.Host.KeepSupersededOutput(output.jobID, output.Ref, func(err error) {
		if err != nil {
			r.env.Logger.Error("an output that the mesh has replaced could not be saved", "job_id", output.jobID, "error", err)
		} else {
			r.RecordSavedOutput(output.JobOutput)
		}
		delete(r.isSupersededQueued, output.JobOutput)
		if r.supersededQueue = r.supersededQueue[1:]; len(r.supersededQueue) > 0 {
			r.saveSupersededCopies()
		}
	})
}
