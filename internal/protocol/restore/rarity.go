package restore

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// While passes wait for their turn, this device asks the other holders of their shards whether they have all blobs,
// so that the shards with the fewest copies go first.

const (
	// censusDelay lets the passes of one catch-up share their queries, and spares them where nothing waits for long.
	censusDelay = 500 * time.Millisecond
	// censusInterval is the time between two queries about one shard.
	censusInterval = 10 * time.Second
)

// getRank returns the number of copies of shard's blobs that should exist before this device adds one: the complete ones,
// and those of the members that precede it in the group. It is negative outside the group, where a pass fetches nothing.
func (r *Restorer) getRank(s *shardRestore) int {
	group := r.env.View.GetGroup(s.shard)
	position := group.FindDevice(r.env.Self.Device)
	rank := position
	for _, device := range s.completeHolders {
		other := group.FindDevice(device)
		if position >= 0 && (other > position || other < 0 && r.env.View.FindPresentMember(device) != nil) {
			rank++
		}
	}
	return min(rank, machine.MaxFetchRank)
}

func (r *Restorer) hasCompleteHolder(s *shardRestore) bool {
	return slices.ContainsFunc(s.completeHolders, func(device model.DeviceID) bool { return r.env.View.FindPresentMember(device) != nil })
}

// rankPasses updates the order of the waiting passes. A retry stays last until a device has reported all blobs of its shard.
func (r *Restorer) rankPasses() {
	for index := range r.queues {
		q := &r.queues[index]
		for _, s := range q.scanning {
			if s.pass.rank != retryRank || r.hasCompleteHolder(s) {
				s.pass.rank = r.getRank(s)
			}
		}
		slices.SortStableFunc(q.scanning, func(left, right *shardRestore) int { return left.pass.rank - right.pass.rank })
	}
}

func (r *Restorer) scheduleCensus() { r.env.AdvanceTimer(&r.censusTimer, censusDelay, r.takeCensus) }

// takeCensus sends one query to each device that may hold one of the waiting shards.
func (r *Restorer) takeCensus() {
	shardsByDevice := map[model.DeviceID]wire.ShardSet{}
	var waiting []*shardRestore
	for index := range r.queues {
		for _, s := range r.queues[index].scanning {
			waiting = append(waiting, s)
			if s.pass.rank < 0 || r.env.Now() < s.nextCensusAt {
				continue
			}
			s.nextCensusAt = r.env.Now() + censusInterval
			for _, holder := range appendNewSources(r.records.ListSources(s.shard.GetFirstKey(), nil), r.formerHolders[s.shard]) {
				shardsByDevice[holder.Device] = append(shardsByDevice[holder.Device], s.shard)
			}
		}
	}
	for _, device := range slices.SortedFunc(maps.Keys(shardsByDevice), model.DeviceID.Compare) {
		if member := r.env.View.FindPresentMember(device); member != nil && device != r.env.Self.Device {
			r.env.Send(&member.Peer, &wire.CensusQuery{Shards: slices.Sorted(slices.Values(shardsByDevice[device]))})
		}
	}
	if len(waiting) == 0 {
		return
	}
	r.env.StartTimer(&r.censusTimer, censusInterval, r.takeCensus)
	r.env.StartTimer(new(machine.Timer), r.env.RoundTrip.GetTimeout(), func() {
		for _, s := range waiting {
			s.hasCensus = true
		}
		r.startRestores()
	})
}

// HandleCensusQuery names the shards of which this device has records, and all their blobs.
func (r *Restorer) HandleCensusQuery(from *model.Peer, query *wire.CensusQuery) {
	complete := slices.DeleteFunc(slices.Clone(query.Shards), func(shard model.Shard) bool {
		return int(shard) >= r.env.Tuning.ShardCount || r.shards[shard] != nil || !r.ledger.HasRecords(shard)
	})
	if len(complete) > 0 {
		r.env.Send(from, &wire.CensusReply{CompleteShards: complete})
	}
}

// HandleCensusReply counts the sender's copies.
func (r *Restorer) HandleCensusReply(from *model.Peer, reply *wire.CensusReply) {
	for _, shard := range reply.CompleteShards {
		if s := r.shards[shard]; s != nil && !slices.Contains(s.completeHolders, from.Device) {
			s.completeHolders = append(s.completeHolders[max(0, len(s.completeHolders)-retryRank+1):], from.Device)
		}
	}
	r.rankPasses()
	r.startRestores()
}
