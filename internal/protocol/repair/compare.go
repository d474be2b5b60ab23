package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A comparison precedes the transfers from a source. One request covers every shard that may need that
// source, so the shards in which it has nothing to add cost a bit each and no round trip of their own.

// comparedShard is a shard as it was when a comparison was requested.
type comparedShard struct {
	catchUp     *catchUp
	fingerprint model.JobKey
}

// addComparison puts into request the shards that this pass has yet to merge from device, and returns them.
func (r *Repair) addComparison(request *wire.SyncRequest, device model.DeviceID) (compared []comparedShard) {
	for _, s := range r.shards {
		if s != nil && s.catchUp != nil && s.needsComparison(device) {
			request.ComparedShards, compared = append(request.ComparedShards, s.id), append(compared, comparedShard{s.catchUp, r.ledger.GetFingerprint(s.id)})
		}
	}
	for batch := range slices.Chunk(request.ComparedShards, wire.ComparisonBatchSize) {
		_, fingerprint := r.summarizeBatch(batch)
		request.Fingerprints = append(request.Fingerprints, fingerprint)
	}
	return compared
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
		content, outcomes := &contents[index], r.ledger.GetFingerprint(id)
		content.hasCommitted = r.ledger.GetNextSequence(id) != 0
		fingerprint.Committed ^= binary.BigEndian.Uint64(outcomes[8:]) // The first half holds the shard.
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
			isEqual := own.Committed == theirs.Committed
			encodedState = strconv.AppendBool(encodedState, isEqual)
			index, isKnown := matchIndexes[string(encodedState)]
			if !isKnown {
				index = len(reply.Matches)
				matchIndexes[string(encodedState)], reply.Matches = index, append(reply.Matches, wire.ShardMatch{State: state, IsEqual: isEqual})
			}
			reply.Matches[index].Shards = append(reply.Matches[index].Shards, id)
		}
	}
}

// applyComparison counts the source as merged in each matching shard, and releases the transfers of the others.
func (r *Repair) applyComparison(l *link, peer *model.Peer, source coverage.Source, reply *wire.SyncReply) {
	matches := make(map[model.Shard]*wire.ShardMatch)
	for index := range reply.Matches {
		for _, id := range reply.Matches[index].Shards {
			matches[id] = &reply.Matches[index]
		}
	}
	for index, id := range l.request.ComparedShards {
		s, c := r.shards[id], l.compared[index].catchUp
		if s.catchUp != c || s.verification != nil {
			continue
		}
		match := matches[id]
		if match != nil && match.IsEqual {
			r.addHolder(s, source, l.compared[index].fingerprint, match.State.VerifiedEpoch)
		}
		if match != nil && !r.requireCheck(s, match.State.VerifiedEpoch, peer) {
			continue
		}
		if _, isStalled := slices.BinarySearch(reply.StalledShards, id); isStalled {
			c.hasStalledJob = true
			r.prioritizeShard(id)
		}
		if match != nil {
			r.completeTransfer(s, source, &match.State)
		}
		// A match carries no groups, so unknown epochs take a query.
		if match != nil && len(r.findUnknownEpochs(s)) == 0 {
			r.skipSource(s, source.Device)
			continue
		}
		c.differing = append(c.differing, source.Device)
		if t := c.transfer; t != nil && t.device == source.Device {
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
