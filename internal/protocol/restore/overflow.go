package restore

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxCheckingQueries bounds the queries that wait for their files to be read. Further ones are dropped.
const maxCheckingQueries = 64

type queryKey struct {
	sender model.DeviceID
	id     uint64
}

// overflowFetches holds the outputs that this device is fetching as overflow copies (C9).
type overflowFetches struct {
	outputs map[wire.JobOutput]struct{}
	size    int
}

// HandleCopyQuery reports which of the outputs this device keeps, and starts to fetch those that need a copy.
// A device outside the view is silent, because its departure may have found no further copy to hand over.
func (r *Restorer) HandleCopyQuery(from *model.Peer, query *wire.CopyQuery) {
	isOutOfRange := func(output wire.QueriedOutput) bool { return int(output.Key.GetShard()) >= r.env.View.GetShardCount() }
	if slices.ContainsFunc(query.Outputs, isOutOfRange) {
		return
	}
	sendReply := func() {
		if r.env.IsMember {
			r.env.Send(from, r.answerCopyQuery(from, query))
		}
	}
	key := queryKey{from.Device, query.ID}
	if !query.NeedsCheck {
		sendReply()
	} else if !slices.Contains(r.checkingQueries, key) && len(r.checkingQueries) < maxCheckingQueries {
		refs := make([]model.BlobRef, len(query.Outputs))
		for index, output := range query.Outputs {
			refs[index] = output.Ref
		}
		r.checkingQueries = append(r.checkingQueries, key)
		r.env.Host.VerifyBlobs(refs, func() {
			r.checkingQueries = slices.DeleteFunc(r.checkingQueries, func(other queryKey) bool { return other == key })
			sendReply()
		})
	}
}

func (r *Restorer) answerCopyQuery(from *model.Peer, query *wire.CopyQuery) *wire.CopyReply {
	holders := r.listPresentPeers(query.Holders)
	if slices.Contains(query.Holders, from.Device) && !slices.Contains(holders, *from) {
		holders = append(holders, *from) // It has left the view, or has a newer process.
	}
	reply := &wire.CopyReply{ID: query.ID, States: make([]wire.CopyState, len(query.Outputs))}
	for index, output := range query.Outputs {
		shard := output.Key.GetShard()
		reply.States[index] = r.getCopyState(output.JobOutput)
		r.addOutsideHolders(shard, holders)
		switch jobID := r.findSupersedingJobID(output.JobOutput); {
		case jobID != "":
			reply.SetSupersedingJobID(index, jobID)
		case reply.States[index] != wire.CopyAbsent:
		case r.isFetchingOverflow(output.JobOutput):
			reply.States[index] = wire.CopyPending
		case r.env.Host.IsDiskLow(r.getActiveSize(retryRank) + int(output.Ref.Size)):
		case r.env.IsInGroup(shard) && r.ledger.HasOutputBlob(output.JobOutput):
			reply.States[index] = wire.CopyPending
			if len(holders) > 0 {
				r.AddBlobSource(shard, nil)
			}
		case output.NeedsCopy:
			reply.States[index] = wire.CopyPending
			r.fetchOverflowCopy(output.JobOutput, holders)
		}
	}
	return reply
}

// listPresentPeers omits this device.
func (r *Restorer) listPresentPeers(devices []model.DeviceID) (peers []model.Peer) {
	for _, device := range devices {
		if member := r.env.View.FindPresentMember(device); member != nil && device != r.env.Self.Device {
			peers = append(peers, member.Peer)
		}
	}
	return peers
}

// addOutsideHolders lets a member's reads and fetches find the holders outside its group.
func (r *Restorer) addOutsideHolders(shard model.Shard, holders []model.Peer) {
	for index := range holders {
		if r.env.IsInGroup(shard) && r.env.View.GetGroup(shard).FindDevice(holders[index].Device) < 0 {
			r.AddFormerHolder(shard, &holders[index])
		}
	}
}

// getCopyState ignores a file that nothing protects from collection, such as the output of a read.
// A departing member's copy is not the group's, or the overflow copies that replace it would be deleted again.
func (r *Restorer) getCopyState(output wire.JobOutput) wire.CopyState {
	a, hasRecord := r.audits[output.Key.GetShard()], r.ledger.HasOutputBlob(output)
	switch {
	case !r.env.Host.HasBlobFile(output.Ref):
	case hasRecord && (a == nil || !a.isDeparting):
		return wire.CopyRecorded
	case hasRecord || r.ledger.HasOverflowCopy(output):
		return wire.CopyOverflow
	}
	return wire.CopyAbsent
}

func (r *Restorer) isFetchingOverflow(output wire.JobOutput) bool {
	_, isFetching := r.overflow.outputs[output]
	return isFetching
}

// canReplaceOverflowCopy reports whether the file of an overflow copy is lost, and the disk has space for another.
func (r *Restorer) canReplaceOverflowCopy(output wire.JobOutput) bool {
	return r.lacksBlobFile(output.Ref) && r.ledger.HasOverflowCopy(output) && !r.isFetchingOverflow(output) &&
		!r.env.Host.IsDiskLow(r.getActiveSize(retryRank)+int(output.Ref.Size))
}

// restoreOverflowCopies has audits replace the overflow copies that have no file, and reads those that this process has not verified.
func (r *Restorer) restoreOverflowCopies() {
	var unverified []wire.JobOutput
	r.ledger.VisitOverflowCopies(func(output wire.JobOutput) {
		if r.lacksBlobFile(output.Ref) {
			r.requestAudit(output.Key.GetShard())
		} else if !r.env.Host.HasBlob(output.Ref) {
			unverified = append(unverified, output)
		}
	})
	if !r.isVerifyingOverflow {
		r.verifyOverflowCopies(unverified)
	}
}

// verifyOverflowCopies reads one file at a time.
func (r *Restorer) verifyOverflowCopies(outputs []wire.JobOutput) {
	r.isVerifyingOverflow = len(outputs) > 0
	if len(outputs) == 0 {
		return
	}
	r.env.Host.VerifyBlobs([]model.BlobRef{outputs[0].Ref}, func() {
		if r.lacksBlobFile(outputs[0].Ref) {
			r.requestAudit(outputs[0].Key.GetShard())
		}
		r.verifyOverflowCopies(outputs[1:])
	})
}

// fetchOverflowCopy does nothing while the window is full. The audit repeats its query.
func (r *Restorer) fetchOverflowCopy(output wire.JobOutput, holders []model.Peer) {
	fetches, size := &r.overflow, int(output.Ref.Size)
	if len(fetches.outputs) >= restoreQueueCount*maxActiveRestores || fetches.size > restoreQueueCount*maxActiveRestoreSize {
		return
	}
	fetches.outputs[output], fetches.size = struct{}{}, fetches.size+size
	r.env.Host.FetchBlobsInBackground([]model.BlobRef{output.Ref}, holders, 0, func(err error) {
		delete(fetches.outputs, output)
		fetches.size -= size
		if err == nil {
			r.ledger.PutOverflowCopy(output)
			r.env.Fence()
			r.requestAudit(output.Key.GetShard())
		}
	})
}

// HasOverflowCopies reports whether this device keeps outputs of shard for its group.
func (r *Restorer) HasOverflowCopies(shard model.Shard) bool {
	return len(r.ledger.ListOverflowCopies(shard)) > 0
}

// VisitOverflowBlobs calls visit for the overflow copies, and for those that are being fetched.
func (r *Restorer) VisitOverflowBlobs(visit func(model.BlobRef)) {
	r.ledger.VisitOverflowCopies(func(output wire.JobOutput) { visit(output.Ref) })
	for output := range r.overflow.outputs {
		visit(output.Ref)
	}
}
