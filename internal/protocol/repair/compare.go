package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A comparison precedes the transfers from a source. One request covers every shard that may need that
// source, so the shards in which it has nothing to add cost a bit each and no round trip of their own.

// addComparison puts into request the shards that this pass has yet to merge from device, and returns their catch-ups.
func (r *Repair) addComparison(request *wire.SyncRequest, device model.DeviceID) (catchUps []*catchUp) {
	for _, s := range r.shards {
		if s != nil && s.catchUp != nil && s.needsComparison(device) {
			request.ComparedShards, catchUps = append(request.ComparedShards, s.id), append(catchUps, s.catchUp)
		}
	}
	for batch := range slices.Chunk(request.ComparedShards, wire.ComparisonBatchSize) {
		_, fingerprint := r.summarizeBatch(batch)
		request.Fingerprints = append(request.Fingerprints, fingerprint)
	}
	return catchUps
}

func (s *shard) needsComparison(device model.DeviceID) bool {
	c := s.catchUp
	switch {
	case c.transfer == nil:
		return false
	case c.transfer.device == device:
		return c.transfer.needsComparison
	}
	return !slices.Contains(c.tried, device) && !slices.Contains(c.differing, device) && s.isInGapGroup(device)
}

// shardContent summarizes the records of one shard.
type shardContent struct {
	hasCommitted, hasPending bool
	// hasStalledJob means that an uncommitted record is from an earlier interval. It waits for a majority of voters.
	hasStalledJob bool
}

func (r *Repair) summarizeBatch(batch wire.ShardSet) (contents [wire.ComparisonBatchSize]shardContent, fingerprint wire.BatchFingerprint) {
	var encoded []byte
	for index, id := range batch {
		content, nextSequence := &contents[index], r.ledger.GetNextSequence(id)
		keys := r.ledger.ComputePrefixFingerprint(id, model.Position{Sequence: nextSequence})
		content.hasCommitted = nextSequence != 0
		fingerprint.Committed ^= binary.BigEndian.Uint64(keys[8:]) // The first half holds the shard.
		r.ledger.ScanPending(id, model.JobKey{}, func(entry ledger.Entry) bool {
			record := entry.DecodeRecord()
			content.hasPending = true
			content.hasStalledJob = content.hasStalledJob || record.Ballot.Epoch < r.env.View.GetGroup(id).IntervalStart
			// A merge ignores the saved flag, and the spec identifies the input.
			record.Receipt, record.Input = nil, nil
			encoded = wire.RecordFormat.Append(encoded[:0], record)
			digest := sha256.Sum256(encoded)
			fingerprint.Pending ^= binary.BigEndian.Uint64(digest[:])
			return true
		})
	}
	return contents, fingerprint
}

// answerComparison fills the Matches and StalledShards of reply.
func (r *Repair) answerComparison(request *wire.SyncRequest, reply *wire.SyncReply) {
	matchIndexes, fingerprints := map[string]int{}, request.Fingerprints
	var encodedState []byte
	for batch := range slices.Chunk(request.ComparedShards, wire.ComparisonBatchSize) {
		contents, own := r.summarizeBatch(batch)
		theirs := fingerprints[0]
		fingerprints = fingerprints[1:]
		for position, id := range batch {
			content := contents[position]
			if content.hasStalledJob {
				reply.StalledShards = append(reply.StalledShards, id)
			}
			if content.hasCommitted && own.Committed != theirs.Committed || content.hasPending && own.Pending != theirs.Pending {
				continue
			}
			state := r.describeShard(id, false)
			encodedState = wire.ShardStateFormat.Append(encodedState[:0], &state)
			index, isKnown := matchIndexes[string(encodedState)]
			if !isKnown {
				index = len(reply.Matches)
				matchIndexes[string(encodedState)], reply.Matches = index, append(reply.Matches, wire.ShardMatch{State: state})
			}
			reply.Matches[index].Shards = append(reply.Matches[index].Shards, id)
		}
	}
}

// applyComparison counts the source as merged in each matching shard, and releases the transfers of the others.
func (r *Repair) applyComparison(l *link, peer *model.Peer, source mergedSource, reply *wire.SyncReply) {
	states := make(map[model.Shard]*wire.ShardState)
	for index := range reply.Matches {
		for _, id := range reply.Matches[index].Shards {
			states[id] = &reply.Matches[index].State
		}
	}
	for index, id := range l.request.ComparedShards {
		s, c := r.shards[id], l.compared[index]
		state := states[id]
		if s.catchUp != c || s.verification != nil || state != nil && !r.requireCheck(s, state.VerifiedEpoch, peer) {
			continue
		}
		if _, isStalled := slices.BinarySearch(reply.StalledShards, id); isStalled {
			c.hasStalledJob = true
			r.prioritizeShard(id)
		}
		if state != nil {
			r.completeTransfer(s, source, state)
		}
		// A match carries no groups, so unknown epochs take a query.
		if state != nil && len(r.findUnknownEpochs(s)) == 0 {
			r.skipSource(s, source.device)
			continue
		}
		c.differing = append(c.differing, source.device)
		if t := c.transfer; t != nil && t.device == source.device {
			t.needsComparison = false
		}
	}
}

// skipSource follows the merge of device's copy by a comparison.
func (r *Repair) skipSource(s *shard, device model.DeviceID) {
	c := s.catchUp
	c.tried = append(c.tried, device)
	r.applyMajorityRule(s, 0)
	if c.transfer != nil && c.transfer.device == device || len(r.findUncovered(s)) == 0 {
		r.advanceCatchUp(s)
	}
}
