package wire

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// spaceReportTag is the extension of an envelope in which a member says that it is no voter for lack of disk space.
const spaceReportTag model.ExtensionTag = 17

// spaceReporter is a message with fields in the extension of spaceReportTag.
type spaceReporter interface {
	hasSpaceReport() bool
	codeSpaceReport(c *coder)
}

// codeTrailingSpaceReport is codeTrailingExtensions, with the space report of message.
func codeTrailingSpaceReport(c *coder, extensions *model.Extensions, message spaceReporter) {
	all := *extensions
	if message.hasSpaceReport() {
		var encoder coder
		message.codeSpaceReport(&encoder)
		all = all.Merge(model.ExtensionFields{spaceReportTag: string(encoder.data)}.Encode())
	}
	codeTrailingExtensions(c, &all)
	if !c.isDecoding || c.err != nil || all == "" {
		return
	}
	fields := all.Decode()
	if value, isFound := fields[spaceReportTag]; isFound {
		decoder := coder{data: []byte(value), isDecoding: true}
		message.codeSpaceReport(&decoder)
		c.require(decoder.err == nil && len(decoder.data) == 0 && message.hasSpaceReport(), "a valid space report")
		delete(fields, spaceReportTag)
	}
	*extensions = fields.Encode()
}

func (m *ReadReply) hasSpaceReport() bool { return m.LacksSpace }

func (m *ReadReply) codeSpaceReport(c *coder) {
	codeBool(c, &m.LacksSpace)
	codeList(c, &m.FormerHolders, codeDevice)
}

func (m *ListReply) hasSpaceReport() bool {
	return slices.ContainsFunc(m.Segments, func(segment ListSegment) bool { return segment.LacksSpace })
}

func (m *ListReply) codeSpaceReport(c *coder) {
	for index := range m.Segments {
		codeBool(c, &m.Segments[index].LacksSpace)
	}
}

func (m *HandoverReply) hasSpaceReport() bool { return len(m.UncopiedShards) > 0 }

func (m *HandoverReply) codeSpaceReport(c *coder) { codeShardSet(c, &m.UncopiedShards) }

// StandbyOffer asks a device outside the groups of Shards to merge the sender's copies (C11). Without shards, it only asks for a reply.
type StandbyOffer struct{ Shards ShardSet }

func (m *StandbyOffer) code(c *coder) { codeShardSet(c, &m.Shards) }

// StandbyReply answers a StandbyOffer if the device has space for standby copies.
type StandbyReply struct{}

func (*StandbyReply) code(*coder) {}
