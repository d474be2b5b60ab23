package wire

// StandbyOffer asks a device outside the groups of Shards to merge the sender's copies (C11). Without shards, it only asks for a reply.
type StandbyOffer struct{ Shards ShardSet }

func (m *StandbyOffer) code(c *coder) { codeShardSet(c, &m.Shards) }

// StandbyReply answers a StandbyOffer if the device has space for standby copies.
type StandbyReply struct{}

func (*StandbyReply) code(*coder) {}
