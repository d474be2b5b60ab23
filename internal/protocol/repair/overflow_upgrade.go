package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Store format 3 may have overflow copies: outputs without their records, kept for groups that had no space. Their holder
// fetches each record, which makes it an ordinary former holder (C4), or the holder of a disputed record (C7).
// The standby copies of that format are former shards already.

const (
	// One step sends up to maxOverflowQueries queries of up to maxQueriedOutputs outputs of one shard.
	maxOverflowQueries   = 8
	maxQueriedOutputs    = 16
	overflowStepInterval = 250 * time.Millisecond
	// Passes are separated by firstOverflowPassDelay plus a quarter of the process's age, up to maxOverflowPassDelay.
	firstOverflowPassDelay = 2 * time.Second
	maxOverflowPassDelay   = time.Minute
	// overflowSampleSize members outside the group are asked too from the second pass on, because any may have a disputed record.
	overflowSampleSize = 8
)

// overflowUpgrade makes passes over the overflow copies until none is left.
type overflowUpgrade struct {
	remaining []wire.JobOutput // of this pass
	passCount int
	// saving holds the copies that the host is saving as superseded.
	saving []wire.JobOutput
	timer  machine.Timer
}

func (r *Repair) startOverflowPass() {
	u := &r.overflow
	r.ledger.VisitOverflowCopies(func(output wire.JobOutput) { u.remaining = append(u.remaining, output) })
	if len(u.remaining) > 0 {
		r.env.StartTimer(&u.timer, overflowStepInterval, r.sendOverflowQueries)
	}
}

func (r *Repair) sendOverflowQueries() {
	u := &r.overflow
	for count := 0; count < maxOverflowQueries && len(u.remaining) > 0 && r.env.IsMember; count++ {
		query, id := &wire.OverflowQuery{}, u.remaining[0].Key.GetShard()
		for ; len(u.remaining) > 0 && u.remaining[0].Key.GetShard() == id && len(query.Outputs) < maxQueriedOutputs; u.remaining = u.remaining[1:] {
			if output := u.remaining[0]; r.ledger.HasOutputBlob(output) || !r.env.Host.HasBlobFile(output.Ref) {
				r.ledger.DeleteOverflowCopy(output)
			} else {
				query.Outputs = append(query.Outputs, output)
			}
		}
		if len(query.Outputs) > 0 {
			r.sendOverflowQuery(id, query)
		}
	}
	if len(u.remaining) > 0 {
		r.env.StartTimer(&u.timer, overflowStepInterval, r.sendOverflowQueries)
		return
	}
	u.passCount++
	r.env.StartTimer(&u.timer, min(maxOverflowPassDelay, firstOverflowPassDelay+(r.env.Now()-r.startedAt)/4), r.startOverflowPass)
}

func (r *Repair) sendOverflowQuery(id model.Shard, query *wire.OverflowQuery) {
	group, members := r.env.View.GetGroup(id), r.env.View.ListPresentMembers()
	r.env.SendToGroup(group, group.GetFullMask(), query)
	if r.overflow.passCount == 0 {
		return
	}
	for offset, first := 0, r.env.Random.IntN(len(members)); offset < min(overflowSampleSize, len(members)); offset++ {
		if member := members[(first+offset)%len(members)]; group.FindDevice(member.Device) < 0 {
			r.env.Send(&member.Peer, query)
		}
	}
}

func (r *Repair) handleOverflowQuery(from *model.Peer, query *wire.OverflowQuery) {
	reply := &wire.OverflowReply{}
	for _, output := range query.Outputs[:min(len(query.Outputs), maxQueriedOutputs)] {
		if record := r.ledger.GetCommitted(output.Key); record != nil && r.isVerified(output.Key.GetShard()) {
			reply.Committed = append(reply.Committed, record)
			continue
		}
		r.ledger.ScanDisputed(output.Key, func(key model.JobKey, record *model.Record) bool {
			if record.IsDone() && makeJobOutput(record) == output {
				reply.Disputed = append(reply.Disputed, record)
			}
			return key == output.Key
		})
	}
	if len(reply.Committed)+len(reply.Disputed) > 0 {
		r.env.Send(from, reply)
	}
}

func makeJobOutput(record *model.Record) wire.JobOutput {
	return wire.JobOutput{Key: model.HashJobID(record.ID), Ref: record.Outcome.OutputRef}
}

func (r *Repair) handleOverflowReply(senderEpoch model.Epoch, reply *wire.OverflowReply) {
	if senderEpoch < r.getVerificationEpoch() {
		return
	}
	for _, record := range reply.Disputed {
		if record.IsDone() && r.ledger.HasOverflowCopy(makeJobOutput(record)) {
			r.ledger.PutDisputed(record)
			r.ledger.DeleteOverflowCopy(makeJobOutput(record))
			r.scheduleDisputeCheck()
		}
	}
	for _, record := range reply.Committed {
		key := model.HashJobID(record.ID)
		for _, output := range r.ledger.ListOverflowCopies(key.GetShard()) {
			switch {
			case output.Key != key || !record.IsCommitted:
			case output.Ref == record.Outcome.OutputRef:
				r.adoptOverflowCopy(output, record)
			default:
				r.saveSupersededCopy(output, record.ID)
			}
		}
	}
	r.scheduleHandovers()
}

// adoptOverflowCopy stores record, which adds no coverage, and offers its shard to the group.
func (r *Repair) adoptOverflowCopy(output wire.JobOutput, record *model.Record) {
	s := r.obtainShard(output.Key.GetShard())
	r.records.MergeRecord(output.Key, record)
	if !r.ledger.HasOutputBlob(output) {
		return // This device has another outcome, which C7 will dispute.
	}
	r.ledger.DeleteOverflowCopy(output)
	r.restorer.RestoreShardBlobs(s.id, nil)
	r.storeShard(s)
	if s.handover != nil {
		s.handover.restart(r.env.Now())
	} else if !s.isHeld() {
		r.startHandover(s)
	}
}

func (r *Repair) saveSupersededCopy(output wire.JobOutput, jobID string) {
	u := &r.overflow
	if slices.Contains(u.saving, output) {
		return
	}
	u.saving = append(u.saving, output)
	r.env.Host.KeepSupersededOutput(jobID, output.Ref, func(err error) {
		u.saving = slices.DeleteFunc(u.saving, func(other wire.JobOutput) bool { return other == output })
		if err != nil {
			r.env.Logger.Error("an output that the mesh has replaced could not be saved", "job_id", jobID, "error", err)
		} else {
			r.ledger.DeleteOverflowCopy(output)
		}
	})
}
