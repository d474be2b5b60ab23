package register

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// isPayloadLost reports whether this device can neither supply nor compute the output of e's job, in a shard whose blobs could not all be fetched.
func (r *Register) isPayloadLost(e *entry) bool {
	record := e.record
	return record != nil && r.Restorer.IsFailing(e.key.GetShard()) && slices.ContainsFunc(record.ListRequiredBlobs(), r.lacksBlobFile) &&
		(!record.IsDone() || r.lacksOutput(record))
}

// CountLostOutputs returns the number of uncommitted records without their output, in shards whose blobs could not all be fetched.
func (r *Register) CountLostOutputs() (count int) {
	if r.Restorer.IsIdle() {
		return 0
	}
	for key, e := range r.entries {
		if shard := key.GetShard(); r.Restorer.IsFailing(shard) && e.record != nil && r.lacksOutput(e.record) && r.env.IsInGroup(shard) {
			count++
		}
	}
	return count
}

// lacksOutput reports whether the output of record is a blob that this device does not have.
func (r *Register) lacksOutput(record *model.Record) bool {
	return record.HasBlobOutput() && r.lacksBlobFile(record.Outcome.OutputRef)
}

func (r *Register) lacksBlobFile(ref model.BlobRef) bool { return !r.env.Host.HasBlobFile(ref) }

// ListMissingBlobs returns the refs that are not on this device.
func (r *Register) ListMissingBlobs(refs []model.BlobRef) []model.BlobRef {
	return slices.DeleteFunc(refs, r.env.Host.HasBlob)
}

// ListSources returns the peers to fetch a job's blobs from, given one that has them (or nil).
// The members before this device in the group come first, nearest first: the group then forms a
// chain, and the origin uploads the bytes once.
func (r *Register) ListSources(key model.JobKey, origin *model.Peer) []model.Peer {
	return r.listChainSources(key, origin, 0)
}

// listChainSources moves the members of tail to the end of the chain, so that no other member waits for them.
func (r *Register) listChainSources(key model.JobKey, origin *model.Peer, tail model.GroupMask) []model.Peer {
	group := r.env.View.GetGroup(key.GetShard())
	chain := make([]*model.Member, 0, len(group.Members))
	for _, isTail := range [...]bool{false, true} {
		for position, member := range group.Members {
			if tail.Contains(position) == isTail {
				chain = append(chain, member)
			}
		}
	}
	ownIndex := max(0, slices.IndexFunc(chain, func(member *model.Member) bool { return member.Device == r.env.Self.Device }))
	var sources []model.Peer
	addMember := func(member *model.Member) {
		if member.Device != r.env.Self.Device && (origin == nil || member.Device != origin.Device) {
			sources = append(sources, member.Peer)
		}
	}
	for _, member := range slices.Backward(chain[:ownIndex]) {
		addMember(member)
	}
	if origin != nil && origin.Device != r.env.Self.Device {
		sources = append(sources, *origin)
	}
	// Of the predecessors and the origin, those at this site come first, so only one member of each site uses its backhaul.
	computeDistance := func(peer model.Peer) int {
		if _, member := r.env.View.FindMember(peer.Device); member != nil && member.GetSiteID() == r.env.Self.GetSiteID() {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(sources, func(left, right model.Peer) int { return computeDistance(left) - computeDistance(right) })
	for _, member := range chain[ownIndex:] {
		addMember(member)
	}
	return sources
}

// VisitBlobs calls visit for every blob that a stored record needs.
func (r *Register) VisitBlobs(visit func(model.BlobRef)) {
	r.VisitRecordBlobs(func(_ model.JobKey, ref model.BlobRef) { visit(ref) })
}

// VisitRecordBlobs is VisitBlobs with the key of each record.
func (r *Register) VisitRecordBlobs(visit func(model.JobKey, model.BlobRef)) {
	for _, e := range r.entries {
		if e.record != nil {
			for _, ref := range e.record.ListBlobs() {
				visit(e.key, ref)
			}
		}
	}
	r.ledger.VisitOutputBlobs(visit)
}
