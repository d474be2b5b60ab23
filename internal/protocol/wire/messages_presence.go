package wire

import "cepheid.example/ceres/internal/protocol/model"

// PresenceRequest asks a poller for a presence poll (B3). A result also answers every lower Sequence.
type PresenceRequest struct {
	Sequence uint64
	// IsForStandby asks for a poll only if the first poller runs none.
	IsForStandby bool
}

func (m *PresenceRequest) code(c *coder) {
	codeUint(c, &m.Sequence)
	codeBool(c, &m.IsForStandby)
}

// PollNotice tells the standby poller that the first one has started a poll.
type PollNotice struct{}

func (*PollNotice) code(*coder) {}

// PresencePoll asks a member of the view of Epoch for a PresenceReply.
type PresencePoll struct {
	ID    uint64
	Epoch model.Epoch
}

func (m *PresencePoll) code(c *coder) {
	codeRandomUint(c, &m.ID)
	codeUint(c, &m.Epoch)
}

// PresenceReply answers the poll with this ID.
type PresenceReply struct{ ID uint64 }

func (m *PresenceReply) code(c *coder) { codeRandomUint(c, &m.ID) }

// CatalogChangeReply is the PresenceReply of a member that has accepted or installed a successor of the polled view
// that changes the catalog (N2).
type CatalogChangeReply struct{ PresenceReply }

// PresenceResult reports that a poll begun after request Sequence has succeeded.
type PresenceResult struct {
	Sequence uint64
}

func (m *PresenceResult) code(c *coder) { codeUint(c, &m.Sequence) }

// SitePoll asks its receiver to poll the members of its site in the view of Epoch, until ExpectedCount have replied.
type SitePoll struct {
	ID            uint64
	Epoch         model.Epoch
	ExpectedCount uint16
	// IsSampled asks for one count of the replies of exactly ExpectedCount random members.
	IsSampled bool
}

func (m *SitePoll) code(c *coder) {
	codeRandomUint(c, &m.ID)
	codeUint(c, &m.Epoch)
	codeCountAndFlag(c, &m.ExpectedCount, &m.IsSampled)
}

// SiteCount reports that Count members have replied to a poll that began after the SitePoll with this ID arrived.
type SiteCount struct {
	ID    uint64
	Count uint16
	// HasCatalogChange is set if any of them was a CatalogChangeReply.
	HasCatalogChange bool
}

func (m *SiteCount) code(c *coder) {
	codeRandomUint(c, &m.ID)
	codeCountAndFlag(c, &m.Count, &m.HasCatalogChange)
}

func codeCountAndFlag(c *coder, count *uint16, flag *bool) {
	packed := uint32(*count)<<1 | uint32(packFlags([]*bool{flag}))
	codeUint(c, &packed)
	if c.isDecoding {
		*count, *flag = uint16(packed>>1), packed&1 != 0
	}
}

// SiteMarks reports that a barrier of the envelope's epoch has confirmed a device mark on each present member of Sites (B4).
type SiteMarks struct {
	Sites []model.SiteID
	// IsForSite asks the receiver to forward it to the members of its site.
	IsForSite bool
}

func (m *SiteMarks) code(c *coder) {
	codeList(c, &m.Sites, codeUint)
	codeBool(c, &m.IsForSite)
}
