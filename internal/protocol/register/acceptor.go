package register

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// isInOwnInterval reports whether this process is in the shard's group and epoch lies in its current interval.
// Later epochs never get here, because membership defers a message until its view is installed.
func (r *Register) isInOwnInterval(shard model.Shard, epoch model.Epoch) bool {
	group := r.env.View.GetGroup(shard)
	return r.env.IsMember && epoch >= group.IntervalStart && epoch <= r.env.View.Epoch && group.FindDevice(r.env.Self.Device) >= 0
}

// replyIfCommitted answers any request about a job that is committed here.
func (r *Register) replyIfCommitted(to *model.Peer, key model.JobKey) bool {
	record := r.GetCommitted(key)
	if record != nil {
		r.env.Send(to, &wire.Committed{Record: record})
	}
	return record != nil
}

func (r *Register) refuse(to *model.Peer, key model.JobKey, ballot model.Ballot, refusal wire.Refusal) {
	refusal.Key, refusal.Tag = key, ballot.GetTag()
	r.env.Send(to, &refusal)
}

// obtainEntry returns the entry of an uncommitted job, or refuses the ballot and returns nil if the table is full.
func (r *Register) obtainEntry(from *model.Peer, key model.JobKey, ballot model.Ballot) *entry {
	if e := r.entries[key]; e != nil {
		return e
	}
	if len(r.entries) >= maxEntries {
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedTableFull})
		return nil
	}
	e := r.addEntry(key)
	r.scheduleLapse(e, 0)
	return e
}

// lacksSpaceFor reports whether the disk is full and key has no record. A job that has one may finish.
func (r *Register) lacksSpaceFor(key model.JobKey) bool {
	return !r.hasPendingRecord(key) && !r.env.Host.HasDiskSpace()
}

func (r *Register) hasPendingRecord(key model.JobKey) bool {
	e := r.entries[key]
	return e != nil && e.record != nil
}

// handlePrepare implements J1.
func (r *Register) handlePrepare(from *model.Peer, prepare *wire.Prepare) {
	key, ballot, shard := prepare.Key, prepare.Ballot, prepare.Key.GetShard()
	r.observeRound(ballot.Round)
	if r.replyIfCommitted(from, key) {
		return
	}
	// An evicted proposer may be able only to send, and would keep the lease from the members.
	if !r.isInOwnInterval(shard, ballot.Epoch) || r.entries[key] != nil && !r.env.View.ListsProcess(from) {
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedInterval})
		return
	}
	if r.lacksSpaceFor(key) || r.coverage.LacksSpace(shard) && !r.hasPendingRecord(key) {
		// This member would refuse the Accept, or has no space to become a voter, so it cannot help a write.
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedDiskFull})
		return
	}
	if !r.coverage.IsVoter(shard) && !mutation.IsRemoved(mutation.OnlyVotersPromise) {
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedNotVoter, AwaitedDevices: r.coverage.ListAwaitedDevices(shard)})
		return
	}
	e := r.obtainEntry(from, key, ballot)
	if e == nil {
		return
	}
	if !prepare.IsRenewal && from.Device != r.env.Self.Device && r.isPayloadLost(e) {
		// The proposer has the blobs if a client has submitted the job again.
		e.addFetch(r.env.Host.FetchBlobs(r.ListMissingBlobs(e.record.ListRequiredBlobs()), []model.Peer{*from}, func(error) {}))
	}
	remaining := e.leaseUntil - r.env.Now()
	switch {
	case remaining > 0 && !e.promised.HasSameProposer(ballot) && !e.promised.HasSameProposer(prepare.Predecessor):
		e.addWaiter(from)
		r.refuse(from, key, ballot, wire.Refusal{
			Reason: wire.RefusedLeased, PromisedRound: e.promised.Round, HolderTag: e.promised.GetTag(), LeaseMillis: uint32(remaining.Milliseconds()),
		})
	case ballot.Compare(e.promised) < 0:
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedSuperseded, PromisedRound: e.promised.Round})
	default:
		r.recordTakeover(e, ballot, prepare.Predecessor)
		e.promised = ballot
		r.extendLease(e, r.getLeaseDuration())
		promise := &wire.Promise{
			Key: key, IsRepeat: prepare.IsRepeat, Congestion: r.env.Congestion, Tag: ballot.GetTag(),
			NextSequence: r.ledger.GetNextSequence(shard), LostLeaseCount: e.lostLeaseCount,
		}
		if !prepare.IsRenewal {
			promise.Record = e.record
		}
		r.env.Send(from, promise)
	}
}

// handleAccept implements J3.
func (r *Register) handleAccept(from *model.Peer, accept *wire.Accept) {
	record := accept.Record
	key, ballot := model.HashJobID(record.ID), record.Ballot
	if record.IsCommitted || r.replyIfCommitted(from, key) {
		return
	}
	if !r.isInOwnInterval(key.GetShard(), ballot.Epoch) && !mutation.IsRemoved(mutation.AcceptChecksInterval) {
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedInterval})
		return
	}
	e := r.obtainEntry(from, key, ballot)
	if e == nil {
		return
	}
	if ballot.Compare(e.promised) < 0 && !mutation.IsRemoved(mutation.AcceptChecksPromise) {
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedSuperseded, PromisedRound: e.promised.Round})
		return
	}
	if r.lacksSpaceFor(key) {
		r.refuse(from, key, ballot, wire.Refusal{Reason: wire.RefusedDiskFull})
		return
	}
	kept := mergeRecords(e.record, record)
	if mutation.IsRemoved(mutation.AcceptKeepsHigher) && e.record.Supersedes(record) {
		kept = record
	}
	// An inline outcome makes the blobs of a late Saved unnecessary.
	if missing := r.ListMissingBlobs(record.ListBlobs()); len(missing) > 0 && (kept.HasInput() || kept.HasBlobOutput()) {
		r.fetchForAccept(from, e, accept, missing)
		return
	}
	if kept != e.record {
		r.storeRecord(e, kept)
	}
	e.raisePromise(ballot)
	if e.record.IsDone() {
		// Only the confirmation is left, so another holder may finish it sooner.
		r.extendLease(e, r.getLeaseDuration()/2)
	} else {
		r.extendLease(e, r.getLeaseDuration())
	}
	reply := &wire.Accepted{
		Key: key, Tag: ballot.GetTag(), IsDone: record.IsDone(), IsVoter: r.coverage.IsVoter(key.GetShard()),
		IsUnsealed: !r.env.IsSealed && r.env.View.Epoch == ballot.Epoch,
	}
	if mutation.IsRemoved(mutation.AcceptWaitsForSync) {
		r.env.Send(from, reply)
		return
	}
	r.env.Sync(func() {
		if !e.isDropped {
			r.sendMessage(from, reply, accept.NeedsRedundantReply)
		}
	})
}

// fetchForAccept obtains a record's blobs and then checks the Accept again, since the promise or the view may have changed.
func (r *Register) fetchForAccept(from *model.Peer, e *entry, accept *wire.Accept, missing []model.BlobRef) {
	record := accept.Record
	r.refuse(from, e.key, record.Ballot, wire.Refusal{Reason: wire.RefusedFetching})
	if !record.Supersedes(e.fetching) {
		return
	}
	e.fetching = record
	if slices.Contains(missing, record.Spec.Program) {
		r.RelayProgram(record.Spec.Program, from)
	}
	cancel := r.env.Host.FetchBlobs(missing, r.listChainSources(e.key, from, accept.Uploaders), func(err error) {
		if e.fetching == record {
			e.fetching = nil
		}
		if err == nil {
			r.handleAccept(from, accept)
		} else if record.IsDone() && r.entries[e.key] == e {
			r.refuse(from, e.key, record.Ballot, wire.Refusal{Reason: wire.RefusedFetchFailed})
		}
	})
	e.addFetch(cancel)
}

func (r *Register) handleRelease(release *wire.Release) {
	if e := r.entries[release.Key]; e != nil && e.promised == release.Ballot {
		e.leaseUntil = 0
	}
}

// handleConfirm sets the saved or committed flag (J5).
func (r *Register) handleConfirm(from *model.Peer, confirm *wire.Confirm) {
	e := r.entries[confirm.Key]
	if e == nil || e.record == nil || e.record.Ballot != confirm.Ballot {
		return
	}
	flagged := *e.record
	switch {
	case confirm.Receipt != nil && flagged.Receipt == nil && !flagged.IsDone():
		flagged.Receipt = confirm.Receipt
		r.storeRecord(e, &flagged)
	case confirm.Receipt == nil && flagged.IsDone():
		flagged.Input, flagged.KeepsInput, flagged.Receipt, flagged.IsCommitted = nil, false, nil, true
		r.learnCommitted(confirm.Key, &flagged, from)
	}
}

func (r *Register) handleReadRequest(from *model.Peer, senderEpoch model.Epoch, request *wire.ReadRequest) {
	shard := request.Key.GetShard()
	if r.replyIfCommitted(from, request.Key) {
		return
	}
	reply := &wire.ReadReply{Key: request.Key, ID: request.ID}
	if r.isInOwnInterval(shard, senderEpoch) {
		reply.IsVoter, reply.AwaitedDevices = r.coverage.IsVoter(shard), r.coverage.ListAwaitedDevices(shard)
		// A committed record that is stored here is unverified (C7), and the reply must not deny it.
		if r.coverage.LacksSpace(shard) && !r.ledger.HasCommitted(request.Key) {
			reply.LacksSpace, reply.FormerHolders = true, r.coverage.ListOfferingDevices(shard)
		}
	}
	if e := r.entries[request.Key]; e != nil && e.record != nil {
		e.addWaiter(from)
		reply.Spec, reply.IsDone, reply.Receipt = &e.record.Spec, e.record.IsDone(), e.record.Receipt
		reply.IsPayloadLost = r.isPayloadLost(e)
	}
	r.env.Send(from, reply)
}
