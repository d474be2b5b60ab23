package listing

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/barrier"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// nonvoterRetryDelay is the pause before a member that is catching up is asked again.
	nonvoterRetryDelay = 250 * time.Millisecond
	// unresolvedEntrySize is charged for a record that needs a read of its own. It reserves
	// room for the output, and bounds the concurrent reads.
	unresolvedEntrySize = model.MaxInlineSize
	allMembers          = -1
)

// shard reads one shard within one interval, as a sequence of segments that a majority, with a voter among it, has answered.
type shard struct {
	page  *page
	id    model.Shard
	group *placement.Group
	// next is the start of the current segment. After the reading it is zero, unless the page ends within the shard.
	next model.JobKey
	// furthest is the highest next of this shard and of those that it has replaced.
	furthest model.JobKey
	segment
	// source is the position of the member that sends entries, while the others send only keys. It may be allMembers.
	source int
	queued model.GroupMask // the members whose link lists this shard

	jobs            []model.ListedJob // with an empty ID for a record that proved not to be saved
	size            int
	unresolvedCount int
	pendingRequest  *barrier.PendingRequest
	failure         *model.ShardFailure

	isReading, isFinished bool
}

// segment merges the replies about one range of keys.
type segment struct {
	voters, nonvoters, blocked model.GroupMask
	uncopied                   model.GroupMask // the members that have replied with LacksSpace; they are not in nonvoters
	until                      model.JobKey    // the lowest of the merged replies
	scannedCount               int
	entries                    map[model.JobKey]*wire.ListEntry
	entriesSize                int
	stages                     map[model.JobKey]model.RecordStage // the highest in the brief replies
}

func (p *page) openShard(id model.Shard) *shard {
	s := &shard{page: p, id: id, group: p.env.View.GetGroup(id), isReading: true}
	if id == p.from.GetShard() {
		s.next = p.from
	}
	s.source = p.chooseSource(s)
	p.unfinishedCount++
	p.queueShard(s)
	return s
}

// chooseSource prefers this device. Otherwise it spreads the shards over the members that are likely to answer soon.
func (p *page) chooseSource(s *shard) int {
	if position := s.group.FindProcess(&p.env.Self.Peer); position >= 0 {
		return position
	}
	for offset := range s.group.Members {
		position := (int(s.id) + offset) % len(s.group.Members)
		member := s.group.Members[position]
		if l := p.byDevice[member.Device]; !member.IsAbsent() && !member.IsSlow && !member.IsRemote && (l == nil || l.timeoutCount == 0) {
			return position
		}
	}
	return allMembers
}

// askAllForEntries starts the segment again, because its source is silent or lacks what another member has.
func (s *shard) askAllForEntries() {
	s.addSize(-s.entriesSize)
	s.segment, s.source = segment{}, allMembers
	s.page.queueShard(s)
}

// lacksEntries reports whether a brief reply has a job of the segment, or a stage of one, that no entry has.
func (s *shard) lacksEntries() bool {
	for key, stage := range s.stages {
		if entry := s.entries[key]; isBefore(key, s.until) && (entry == nil || entry.Stage < stage) {
			return !mutation.IsRemoved(mutation.ListingNeedsEntries)
		}
	}
	return false
}

func (s *shard) addSize(size int) {
	s.size += size
	s.page.size += size
}

func (s *shard) markFinished() {
	if !s.isFinished {
		s.isReading, s.isFinished = false, true
		s.page.unfinishedCount--
	}
}

func (s *shard) discard() {
	s.markFinished()
	s.addSize(-s.size)
	s.pendingRequest.Cancel()
	s.pendingRequest, s.jobs, s.entries, s.stages = nil, nil, nil, nil
}

func (s *shard) restart() {
	s.discard()
	replacement := s.page.openShard(s.id)
	replacement.furthest = s.furthest
	s.page.shards[s.id-s.page.from.GetShard()] = replacement
}

func (s *shard) fail(cause model.Cause, awaited []model.DeviceID) {
	if s.isReading {
		s.page.readCount++
	}
	s.discard()
	s.failure = &model.ShardFailure{Shard: s.id, Cause: cause, AwaitedDevices: awaited}
	s.page.recordProgress()
}

func (s *shard) needsReplyFrom(position int) bool {
	return s.isReading && !(s.voters | s.nonvoters | s.uncopied).Contains(position)
}

func (s *shard) listSilentDevices() []model.DeviceID {
	var devices []model.DeviceID
	for position, member := range s.group.Members {
		if s.isReading && !(s.voters | s.uncopied).Contains(position) {
			devices = append(devices, member.Device)
		}
	}
	return devices
}

// addReply takes a reply that a group member gave in this interval, after the page began.
func (s *shard) addReply(position int, reply *wire.ListSegment) {
	if !s.needsReplyFrom(position) || reply.From != s.next || reply.IsBrief && s.source == allMembers {
		return
	}
	if position == s.source && !reply.IsVoter {
		s.askAllForEntries()
	}
	switch {
	case reply.IsVoter:
		s.voters |= 1 << position
	case reply.LacksSpace && len(reply.AwaitedDevices) == 0:
		s.uncopied |= 1 << position
	default:
		s.addNonvoter(position, reply.AwaitedDevices)
		s.failIfGroupFull()
		return
	}
	s.blocked &^= 1 << position
	s.scannedCount = max(s.scannedCount, int(reply.ScannedCount))
	if reply.Until != (model.JobKey{}) && isBefore(reply.Until, s.until) {
		s.until = reply.Until
	}
	for index := range reply.Entries {
		s.mergeEntry(&reply.Entries[index])
	}
	for _, brief := range reply.Keys {
		if s.stages == nil {
			s.stages = make(map[model.JobKey]model.RecordStage)
		}
		s.stages[brief.Key] = max(s.stages[brief.Key], brief.Stage)
	}
	if s.voters != 0 && s.group.IsMajority(s.voters|s.uncopied) {
		if !s.lacksEntries() {
			s.finishSegment()
		} else if s.voters.Contains(s.source) {
			s.askAllForEntries()
		}
		return
	}
	s.failIfGroupFull()
	if s.page.size >= s.page.maxSize {
		s.page.truncateShards()
	}
}

// failIfGroupFull ends the reading if no member is a voter, and those with space are no majority.
func (s *shard) failIfGroupFull() {
	if s.isReading && s.nonvoters|s.uncopied == s.group.GetFullMask() && !s.group.IsMajority(s.nonvoters) {
		s.fail(model.CauseGroupFull, s.uncopied.SelectDevices(s.group.ListDevices()))
	}
}

func (s *shard) addNonvoter(position int, awaited []model.DeviceID) {
	s.nonvoters |= 1 << position
	if len(awaited) > 0 {
		s.blocked |= 1 << position
		if !s.group.IsMajority(s.group.GetFullMask() &^ s.blocked) {
			s.fail(model.CauseShardBlocked, awaited)
			return
		}
	}
	s.page.env.AdvanceTimer(&s.page.retryTimer, nonvoterRetryDelay, s.page.retryNonvoters)
}

func (p *page) retryNonvoters() {
	for _, s := range p.shards {
		if s.isReading && s.nonvoters != 0 {
			s.nonvoters = 0
			p.queueShard(s)
		}
	}
}

// mergeEntry keeps the highest stage of each job.
func (s *shard) mergeEntry(entry *wire.ListEntry) {
	key, addedSize := model.HashJobID(entry.ID), estimateEntrySize(entry)
	if known := s.entries[key]; known != nil {
		if known.Stage >= entry.Stage {
			return
		}
		addedSize -= estimateEntrySize(known)
	} else if s.entries == nil {
		s.entries = make(map[model.JobKey]*wire.ListEntry)
	}
	merged := *entry // A pointer into the reply would retain all its entries.
	s.entries[key] = &merged
	s.entriesSize += addedSize
	s.addSize(addedSize)
}

// finishSegment applies J7 to every job of a segment that has enough replies.
func (s *shard) finishSegment() {
	p, finished := s.page, s.segment
	s.segment, s.next = segment{}, finished.until
	// Scanned records count as one byte each, which bounds the duration of a page with few matches.
	s.addSize(finished.scannedCount - finished.entriesSize)
	for _, key := range slices.SortedFunc(maps.Keys(finished.entries), model.JobKey.Compare) {
		if !isBefore(key, finished.until) {
			break
		}
		s.addJob(finished.entries[key])
	}
	if s.next.Compare(s.furthest) > 0 {
		s.furthest = s.next
		p.recordProgress()
	}
	if p.size >= p.maxSize {
		p.truncateShards()
		if s.isFinished {
			return
		}
	}
	if s.next != (model.JobKey{}) && p.size < p.maxSize {
		p.queueShard(s)
		return
	}
	s.isReading = false
	p.readCount++
	p.readSize += s.size
	if mutation.IsRemoved(mutation.ListingNeedsBarrier) {
		s.checkFinished()
		return
	}
	s.pendingRequest = p.barrier.Request(model.Mark{}, s.handleBarrier)
}

// handleBarrier needs no upper bound on epoch: a result arrives only after its view, which restarts an outdated shard.
func (s *shard) handleBarrier(epoch model.Epoch) {
	s.pendingRequest = nil
	if epoch < s.group.IntervalStart {
		s.pendingRequest = s.page.barrier.Request(model.Mark{}, s.handleBarrier)
		return
	}
	s.checkFinished()
	s.page.advance()
}

func (s *shard) checkFinished() {
	if !s.isReading && s.pendingRequest == nil && s.unresolvedCount == 0 {
		s.markFinished()
		s.page.recordProgress()
	}
}

func (s *shard) addJob(entry *wire.ListEntry) {
	s.jobs = append(s.jobs, model.ListedJob{ID: entry.ID, Spec: entry.Spec, Origin: entry.Origin, Outcome: entry.Outcome})
	if entry.Stage == model.StageSaved || entry.Stage == model.StageCommitted || mutation.IsRemoved(mutation.ListingResolvesRecords) {
		s.addSize(estimateEntrySize(entry))
		return
	}
	s.addSize(unresolvedEntrySize)
	s.unresolvedCount++
	index, env := len(s.jobs)-1, s.page.env
	s.page.reader.Read(entry.ID, 0, func(answer model.Answer) {
		// The answer may come from within Read, so a timer separates it from this call.
		env.StartTimer(new(machine.Timer), 0, func() { s.resolveJob(index, answer) })
	})
}

func (s *shard) resolveJob(index int, answer model.Answer) {
	if s.isFinished {
		return
	}
	s.unresolvedCount--
	switch job := &s.jobs[index]; answer.State {
	case model.StateUnavailable:
		s.fail(answer.Cause, answer.AwaitedDevices)
		s.page.advance()
		return
	case model.StateNotFound:
		job.ID = ""
	default:
		job.Spec, job.Origin, job.Outcome = answer.Spec, answer.Origin, trimOutcome(answer.Outcome, &s.page.filter)
	}
	s.checkFinished()
	s.page.advance()
}
