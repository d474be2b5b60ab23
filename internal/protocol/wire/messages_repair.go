package wire

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Cursor is the progress of one shard transfer. The source keeps no state.
//
// Uncommitted records go first and committed ones second, so that a record which
// commits during the transfer is not missed by both scans.
type Cursor struct {
	IsPastPending bool
	NextPending   model.JobKey
	// IsPastPrefix means that both sides hold the same committed records before NextCommitted.
	IsPastPrefix  bool
	NextCommitted model.Position
}

func codeCursor(c *coder, cursor *Cursor) {
	codeBool(c, &cursor.IsPastPending)
	codeOptionalKey(c, &cursor.NextPending)
	codeBool(c, &cursor.IsPastPrefix)
	codeUint(c, &cursor.NextCommitted.Sequence)
	codeOptionalKey(c, &cursor.NextCommitted.Key)
}

// codeOptionalKey spends one byte on the zero key.
func codeOptionalKey(c *coder, key *model.JobKey) {
	isSet := *key != model.JobKey{}
	codeBool(c, &isSet)
	if isSet {
		codeJobKey(c, key)
	}
}

// ShardQuery asks for the next page of a shard.
type ShardQuery struct {
	Shard  model.Shard
	Cursor Cursor
	// PrefixFingerprint summarizes the receiver's outcomes before Cursor.NextCommitted.
	PrefixFingerprint model.JobKey
	// KnownKeys are the receiver's committed keys from Cursor.NextCommitted up to KnownUntil.
	KnownKeys  []model.JobKey
	KnownUntil *model.Position // nil for the end of the shard
	NeedsGaps  bool            // the receiver lacks the group of an epoch that it does not cover (C5)
}

// ComparisonBatchSize is the number of shards that share one fingerprint in a SyncRequest.
const ComparisonBatchSize = 16

// BatchFingerprint holds the XOR of the hashes of several shards' records, which is 0 without any.
type BatchFingerprint struct{ Committed, Pending uint64 }

// SyncRequest asks one source about several shards.
type SyncRequest struct {
	ID uint64
	// PageSize is about how many bytes of records the reply may hold.
	PageSize uint32
	// NeedsExpeditedReply asks the source to send the reply as quorum traffic.
	NeedsExpeditedReply bool
	Queries             []ShardQuery
	// ComparedShards asks in which shards the source has nothing to add.
	ComparedShards ShardSet
	Fingerprints   []BatchFingerprint // one for each ComparisonBatchSize of them
}

func (m *SyncRequest) code(c *coder) {
	codeUint(c, &m.ID)
	codeUint(c, &m.PageSize)
	codeBool(c, &m.NeedsExpeditedReply)
	codeList(c, &m.Queries, func(c *coder, query *ShardQuery) {
		codeShard(c, &query.Shard)
		codeCursor(c, &query.Cursor)
		codeOptionalKey(c, &query.PrefixFingerprint)
		codeList(c, &query.KnownKeys, codeJobKey)
		codeOptional(c, &query.KnownUntil, codePosition)
		codeBool(c, &query.NeedsGaps)
	})
	codeShardSet(c, &m.ComparedShards)
	codeList(c, &m.Fingerprints, func(c *coder, fingerprint *BatchFingerprint) {
		codeUint(c, &fingerprint.Committed)
		codeUint(c, &fingerprint.Pending)
	})
	c.require(len(m.Fingerprints) == (len(m.ComparedShards)+ComparisonBatchSize-1)/ComparisonBatchSize, "one fingerprint per batch of compared shards")
}

// ShardPage answers a ShardQuery. State was read before Records.
type ShardPage struct {
	Shard   model.Shard
	State   ShardState
	Records []*model.Record
	// LostBlobs are the blobs of uncommitted Records that the source lacks.
	LostBlobs     []model.BlobRef
	Cursor        Cursor
	PrefixDiffers bool
	IsLast        bool
	// NextSequence is above those of the source's committed records. The last page has neither it nor a Cursor.
	NextSequence uint64
	// DisputeCount rises whenever the source makes a committed record uncommitted, which may move it behind Cursor (C7).
	DisputeCount uint32
}

// ShardMatch lists compared shards in which the source has State and no record that the receiver lacks.
type ShardMatch struct {
	State  ShardState
	Shards ShardSet
	// IsEqual means that the source has every committed record of the receiver too.
	IsEqual bool
}

// SyncReply answers the request's comparison and a prefix of its queries.
type SyncReply struct {
	ID uint64
	// MemberSince is the epoch from which every view has listed the source only as its current process, or 0.
	// For earlier epochs it counts as restarted (C3).
	MemberSince model.Epoch
	// FormerMemberEpoch is the last epoch before MemberSince in which that process was a member, or 0.
	// It does not count as restarted in the interval of that epoch either.
	FormerMemberEpoch model.Epoch
	// FormerMemberSince is the value that MemberSince had in FormerMemberEpoch.
	FormerMemberSince model.Epoch
	// RestoredBefore is the source's machine.Env.RestoredBefore.
	RestoredBefore model.Epoch
	Former         FormerDevice
	Pages          []ShardPage
	Matches        []ShardMatch
	// StalledShards are the compared shards with an uncommitted record of an earlier interval.
	StalledShards ShardSet
}

func (m *SyncReply) code(c *coder) {
	codeUint(c, &m.ID)
	codeUint(c, &m.MemberSince)
	codeUint(c, &m.FormerMemberEpoch)
	codeUint(c, &m.FormerMemberSince)
	codeUint(c, &m.RestoredBefore)
	codeFormerDevice(c, &m.Former)
	codeUint(c, &m.Former.MemberSince)
	var previous ShardPage
	codeList(c, &m.Pages, func(c *coder, page *ShardPage) {
		codeShardPage(c, page, &previous)
		previous = *page
	})
	codeList(c, &m.Matches, func(c *coder, match *ShardMatch) {
		codeShardState(c, &match.State)
		codeShardSet(c, &match.Shards)
		codeBool(c, &match.IsEqual)
	})
	codeShardSet(c, &m.StalledShards)
}

// The bits of a page's first byte. The last four say which fields follow.
const (
	pagePrefixDiffers uint8 = 1 << iota
	pageIsLast
	pageHasNewState
	pageHasRecords
	pageHasLostBlobs
	pageHasCursor
	pageHasDisputes
	pageFlagsEnd
)

// codeShardPage omits empty fields and a repeated State, so a shard in which the receiver has missed nothing
// costs about two bytes.
func codeShardPage(c *coder, page, previous *ShardPage) {
	var flags uint8
	setFlag := func(flag uint8, isSet bool) {
		if isSet {
			flags |= flag
		}
	}
	setFlag(pagePrefixDiffers, page.PrefixDiffers)
	setFlag(pageIsLast, page.IsLast)
	setFlag(pageHasNewState, !page.State.canRepeat(&previous.State))
	setFlag(pageHasRecords, len(page.Records) > 0)
	setFlag(pageHasLostBlobs, len(page.LostBlobs) > 0)
	setFlag(pageHasDisputes, page.DisputeCount != 0)
	setFlag(pageHasCursor, page.Cursor != Cursor{} || page.NextSequence != 0)
	codeUint(c, &flags)
	c.require(flags < pageFlagsEnd, "known page flags")
	distance := (page.Shard - previous.Shard) % model.ShardCount
	codeShard(c, &distance)
	if c.isDecoding {
		page.Shard, page.PrefixDiffers, page.IsLast = (previous.Shard+distance)%model.ShardCount, flags&pagePrefixDiffers != 0, flags&pageIsLast != 0
	}
	if flags&pageHasNewState != 0 {
		codeShardState(c, &page.State)
	} else if c.isDecoding {
		page.State = previous.State
	}
	if flags&pageHasRecords != 0 {
		codeList(c, &page.Records, codeRecordPointer)
	}
	if flags&pageHasLostBlobs != 0 {
		codeList(c, &page.LostBlobs, codeBlobRef)
	}
	if flags&pageHasDisputes != 0 {
		codeUint(c, &page.DisputeCount)
	}
	if flags&pageHasCursor != 0 {
		codeCursor(c, &page.Cursor)
		codeUint(c, &page.NextSequence)
	}
}

// canRepeat reports whether s equals other and has no gaps, which differ from shard to shard.
func (s *ShardState) canRepeat(other *ShardState) bool {
	return len(s.Gaps)+len(other.Gaps) == 0 && s.InSyncSince == other.InSyncSince && s.DroppedBefore == other.DroppedBefore &&
		s.VerifiedEpoch == other.VerifiedEpoch && slices.Equal(s.Coverage, other.Coverage) && slices.Equal(s.Claims, other.Claims)
}

// HandoverQuery comes from a former holder of the shards. It offers them as a
// source and asks in which of them the receiver is a voter (C4).
type HandoverQuery struct{ Shards ShardSet }

func (m *HandoverQuery) code(c *coder) { codeShardSet(c, &m.Shards) }

// HandoverReply lists the queried shards in which the sender is a voter in the envelope's epoch.
type HandoverReply struct {
	CompleteShards   ShardSet // whose records have all their blobs
	IncompleteShards []HeldShard
}

// HeldShard is a shard of which the sender has the blobs of all its records, except MissingBlobs (C6).
type HeldShard struct {
	Shard        model.Shard
	MissingBlobs []model.BlobRef
}

func (m *HandoverReply) code(c *coder) {
	codeShardSet(c, &m.CompleteShards)
	codeList(c, &m.IncompleteShards, func(c *coder, held *HeldShard) {
		codeShard(c, &held.Shard)
		codeList(c, &held.MissingBlobs, codeBlobRef)
	})
}

// CheckedHandoverQuery is a HandoverQuery from a device that will give up its copy. The receiver first reads its blobs of the shards (C6).
type CheckedHandoverQuery struct{ HandoverQuery }

// CheckedHandoverReply answers a CheckedHandoverQuery. It omits the shards whose blobs the sender has not read yet.
type CheckedHandoverReply struct{ HandoverReply }

// HolderQuery asks a member of the group of Shard which devices have offered their copies to it.
type HolderQuery struct{ Shard model.Shard }

func (m *HolderQuery) code(c *coder) { codeShard(c, &m.Shard) }

// HolderReply answers a HolderQuery, with the latest offer first.
type HolderReply struct {
	Shard   model.Shard
	Holders []model.Peer
}

func (m *HolderReply) code(c *coder) {
	codeShard(c, &m.Shard)
	codeList(c, &m.Holders, codePeer)
}

// IntervalQuery asks any member to search its stored views for the groups of Shard in Epochs (C5).
type IntervalQuery struct {
	Shard  model.Shard
	Epochs model.EpochSet
}

func (m *IntervalQuery) code(c *coder) {
	codeShard(c, &m.Shard)
	codeList(c, &m.Epochs, codeEpochRange)
}

// IntervalReply lists the intervals that the search found.
type IntervalReply struct {
	Shard     model.Shard
	Intervals []model.PastInterval
}

func (m *IntervalReply) code(c *coder) {
	codeShard(c, &m.Shard)
	codeList(c, &m.Intervals, codePastInterval)
}
