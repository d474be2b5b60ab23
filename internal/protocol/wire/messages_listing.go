package wire

import "cepheid.example/ceres/internal/protocol/model"

// ListQuery asks for the jobs of Shard whose keys are not below From.
type ListQuery struct {
	Shard model.Shard
	From  model.JobKey // zero for the whole shard
	// IsBrief asks for ListSegment.Keys instead of Entries, because another member sends those.
	IsBrief bool
}

func codeListQuery(c *coder, query *ListQuery) {
	codeShard(c, &query.Shard)
	hasFrom := query.From != model.JobKey{}
	codeFlags(c, &hasFrom, &query.IsBrief)
	if hasFrom {
		codeJobKey(c, &query.From)
	}
	c.require(query.From == model.JobKey{} || query.From.GetShard() == query.Shard, "a key within its shard")
}

// ListRequest asks one member about several shards. The member keeps no state.
type ListRequest struct {
	PageID, ID uint64
	Filter     model.ListFilter
	MaxSize    uint32 // of the reply, in bytes; one entry may exceed it
	Queries    []ListQuery
}

func (m *ListRequest) code(c *coder) {
	codeUint(c, &m.PageID)
	codeUint(c, &m.ID)
	codeString(c, &m.Filter.Prefix)
	codeBool(c, &m.Filter.IncludesOutputs)
	codeBool(c, &m.Filter.IsProbe)
	codeDevice(c, &m.Filter.Worker)
	codeList(c, &m.Filter.Programs, func(c *coder, digest *model.Digest) { codeArray(c, digest[:]) })
	codeList(c, &m.Filter.ExcludedPrefixes, codeString)
	codeUint(c, &m.MaxSize)
	codeList(c, &m.Queries, codeListQuery)
}

// ListEntry summarizes one member's record of a job.
type ListEntry struct {
	ID      string
	Spec    model.Spec
	Origin  model.Origin
	Stage   model.RecordStage
	Outcome *model.Outcome // for StageCommitted; without the Stderr of a failure
}

func codeRecordStage(c *coder, stage *model.RecordStage) {
	codeUint(c, stage)
	c.require(*stage <= model.StageCommitted, "a known record stage")
}

func codeListEntry(c *coder, entry *ListEntry) {
	codeIDAndOrigin(c, &entry.ID, &entry.Origin, false, func() { c.require(false, "no tagged fields in a listed job") })
	codeSpec(c, &entry.Spec)
	codeRecordStage(c, &entry.Stage)
	codeOptional(c, &entry.Outcome, codeOutcome)
	c.require((entry.Stage == model.StageCommitted) == (entry.Outcome != nil), "an outcome in exactly the committed entries")
}

// ListKey stands for a ListEntry.
type ListKey struct {
	Key   model.JobKey
	Stage model.RecordStage
}

func codeListKey(c *coder, key *ListKey) {
	codeJobKey(c, &key.Key)
	codeRecordStage(c, &key.Stage)
}

// ListSegment answers a ListQuery. That of a voter holds every matching record in [From, Until).
type ListSegment struct {
	ListQuery
	IsVoter        bool
	AwaitedDevices []model.DeviceID // if the shard is blocked
	Until          model.JobKey     // zero for the end of the shard
	ScannedCount   uint32           // records read, matching or not
	Entries        []ListEntry
	Keys           []ListKey
	// LacksSpace means that the member is no voter because the shard does not fit on its disk. Entries
	// then holds the records that it has, without their flags (J7).
	LacksSpace bool
}

// ListReply answers a prefix of the request's queries.
type ListReply struct {
	PageID, ID uint64
	Segments   []ListSegment
}

func (m *ListReply) code(c *coder) {
	codeUint(c, &m.PageID)
	codeUint(c, &m.ID)
	codeList(c, &m.Segments, func(c *coder, segment *ListSegment) {
		codeListQuery(c, &segment.ListQuery)
		codeFlags(c, &segment.IsVoter, &segment.LacksSpace)
		codeList(c, &segment.AwaitedDevices, codeDevice)
		codeOptionalKey(c, &segment.Until)
		codeUint(c, &segment.ScannedCount)
		codeList(c, &segment.Entries, codeListEntry)
		codeList(c, &segment.Keys, codeListKey)
	})
}

// DescribeRequest asks a device for everything that it knows about a job. It changes no state.
type DescribeRequest struct {
	Key model.JobKey
	ID  uint64
}

func (m *DescribeRequest) code(c *coder) {
	codeJobKey(c, &m.Key)
	codeUint(c, &m.ID)
}

// DescribeReply answers a DescribeRequest.
type DescribeReply struct {
	ID     uint64
	Report model.JobReport
}

func (m *DescribeReply) code(c *coder) {
	codeUint(c, &m.ID)
	codeJobReport(c, &m.Report)
}

func codeJobReport(c *coder, report *model.JobReport) {
	codeBool(c, &report.IsVoter)
	codeList(c, &report.AwaitedDevices, codeDevice)
	codeRecordStage(c, &report.Stage)
	codeBallot(c, &report.Promised)
	codeUint(c, &report.LeaseMillis)
	codeList(c, &report.Takeovers, func(c *coder, takeover *model.Takeover) {
		codeBallot(c, &takeover.Previous)
		codeDevice(c, &takeover.Successor)
		codeBool(c, &takeover.HasLapsed)
		codeUint(c, &takeover.AgeMillis)
	})
	codeUint(c, &report.Activity)
	c.require(report.Activity <= model.ActivityCommitting, "a known activity")
	codeOptional(c, &report.Phases, codePhaseTimes)
	codeDevice(c, &report.Worker)
}

func codePhaseTimes(c *coder, times *model.PhaseTimes) {
	for phase := range times {
		codeUint(c, &times[phase])
	}
}
