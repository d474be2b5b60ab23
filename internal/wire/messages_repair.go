package wire

import "cepheid.example/ceres/internal/model"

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
	if codeBool(c, &isSet); isSet {
		codeJobKey(c, key)
	}
}

// ShardQuery asks for the next page of a shard.
type ShardQuery struct {
	Shard  model.Shard
	Cursor Cursor
	// PrefixFingerprint is the XOR of the receiver's keys before Cursor.NextCommitted.
	PrefixFingerprint model.JobKey
	// KnownKeys are the receiver's committed keys from Cursor.NextCommitted up to KnownUntil.
	KnownKeys  []model.JobKey
	KnownUntil *model.Position // nil for the end of the shard
	NeedsGaps  bool            // the receiver lacks the group of an epoch that it does not cover (C5)
}

// SyncRequest asks one source about several shards.
type SyncRequest struct {
	ID uint64
	// PageSize is about how many bytes of records the reply may hold.
	PageSize uint32
	Queries  []ShardQuery
}

func (m *SyncRequest) code(c *coder) {
	codeUint(c, &m.ID)
	codeUint(c, &m.PageSize)
	codeList(c, &m.Queries, func(c *coder, query *ShardQuery) {
		codeShard(c, &query.Shard)
		codeCursor(c, &query.Cursor)
		codeOptionalKey(c, &query.PrefixFingerprint)
		codeList(c, &query.KnownKeys, codeJobKey)
		codeOptional(c, &query.KnownUntil, codePosition)
		codeBool(c, &query.NeedsGaps)
	})
}

// ShardPage answers a ShardQuery. State was read before Records.
type ShardPage struct {
	Shard         model.Shard
	State         ShardState
	Records       []*model.Record
	Cursor        Cursor
	PrefixDiffers bool
	IsLast        bool
	// NextSequence is above those of the source's committed records. The last page has neither it nor a Cursor.
	NextSequence uint64
}

// SyncReply answers a prefix of the request's queries.
type SyncReply struct {
	ID uint64
	// MemberSince is the first epoch in which the source process was a member, or 0.
	// For earlier epochs it counts as restarted (C3).
	MemberSince model.Epoch
	Pages       []ShardPage
}

func (m *SyncReply) code(c *coder) {
	codeUint(c, &m.ID)
	codeUint(c, &m.MemberSince)
	codeList(c, &m.Pages, func(c *coder, page *ShardPage) {
		codeShard(c, &page.Shard)
		codeShardState(c, &page.State)
		codeList(c, &page.Records, codeRecordPointer)
		codeCursor(c, &page.Cursor)
		codeBool(c, &page.PrefixDiffers)
		codeBool(c, &page.IsLast)
		codeUint(c, &page.NextSequence)
	})
}

// HandoverQuery comes from a former holder of the shards. It offers them as a
// source and asks in which of them the receiver is a voter (C4).
type HandoverQuery struct{ Shards []model.Shard }

func (m *HandoverQuery) code(c *coder) { codeList(c, &m.Shards, codeShard) }

// HandoverReply lists the queried shards in which the sender is a voter in the envelope's epoch.
type HandoverReply struct{ Shards []model.Shard }

func (m *HandoverReply) code(c *coder) { codeList(c, &m.Shards, codeShard) }
