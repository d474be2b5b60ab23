package wire

// CensusQuery asks a device for which of some shards it has all blobs. The sender fetches the rarest first (C6).
type CensusQuery struct{ Shards ShardSet }

func (m *CensusQuery) code(c *coder) { codeShardSet(c, &m.Shards) }

// CensusReply answers a CensusQuery, unless it would be empty.
type CensusReply struct{ CompleteShards ShardSet }

func (m *CensusReply) code(c *coder) { codeShardSet(c, &m.CompleteShards) }
