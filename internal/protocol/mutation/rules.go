// Package mutation lets test builds remove one safety rule at a time, to show
// that the simulator notices. Without the build tag "mutation", IsRemoved is a
// constant and the compiler deletes the alternative code.
package mutation

// Rule is a clause of the protocol.
type Rule string

func (r Rule) String() string { return string(r) }

// Rules lists every rule that can be removed.
var Rules []Rule

func defineRule(name string) Rule {
	Rules = append(Rules, Rule(name))
	return Rule(name)
}

// The rules. Each name starts with its label in docs/protocol.
var (
	ViewVoteIsDurable      = defineRule("V1-vote-is-durable")
	HeartbeatNeedsPromises = defineRule("V1-heartbeat-needs-promises")
	ViewKeepsAcceptedValue = defineRule("V1-keeps-accepted-value")
	ViewNeedsMajority      = defineRule("V1-needs-majority")
	DecisionNeedsBallot    = defineRule("V1-decision-needs-ballot")
	SealStopsBarriers      = defineRule("V3-seal-stops-barriers")
	RestartedSkipsBarrier  = defineRule("V4-restarted-skips-barrier")
	RestartedNeedsExtra    = defineRule("V5-restarted-needs-extra-votes")
	RestartedMarksAll      = defineRule("V5-lost-marks-mark-all")
	MarksAreDurable        = defineRule("V5-marks-are-durable")
	CopiesNeedOthers       = defineRule("V5-copies-need-others")
	RestartedSearchesFirst = defineRule("V5-restarted-searches-first")
	BarrierCountsField     = defineRule("V6-barrier-counts-field")
	ForkIsRefused          = defineRule("V7-fork-is-refused")
	LowerRankYields        = defineRule("V7-lower-rank-yields")
	RecordNeedsFixedRank   = defineRule("V7-record-needs-fixed-rank")

	OnlyVotersPromise      = defineRule("J1-only-voters-promise")
	ContinuesFromHighest   = defineRule("J2-continues-from-highest")
	RerunKeepsOutcome      = defineRule("J2-rerun-keeps-outcome")
	DoneKeepsInput         = defineRule("J3-done-keeps-input")
	AcceptChecksInterval   = defineRule("J3-accept-checks-interval")
	AcceptChecksPromise    = defineRule("J3-accept-checks-promise")
	AcceptKeepsHigher      = defineRule("J3-accept-keeps-higher-version")
	AcceptWaitsForSync     = defineRule("J3-accept-waits-for-sync")
	WriteNeedsMajority     = defineRule("J4-write-needs-majority")
	WriteNeedsBarrier      = defineRule("J4-write-needs-barrier")
	BarrierCarriesMarks    = defineRule("J4-barrier-carries-marks")
	IntervalEndsBallot     = defineRule("J6-interval-ends-ballot")
	ResultNeedsSameSpec    = defineRule("J6-result-needs-same-spec")
	ReadNeedsBarrier       = defineRule("J7-read-needs-barrier")
	ReadNeedsVoters        = defineRule("J7-read-needs-voters")
	PendingNeedsSavedFlag  = defineRule("J7-pending-needs-saved-flag")
	PendingNeedsNoDone     = defineRule("J7-pending-needs-no-done")
	ListingNeedsBarrier    = defineRule("J7-listing-needs-barrier")
	ListingResolvesRecords = defineRule("J7-listing-resolves-records")
	ListingNeedsEntries    = defineRule("J7-listing-needs-an-entry-for-each-key")
	BarrierNeedsMajority   = defineRule("B1-barrier-needs-majority")
	RoundStartsAfterAsking = defineRule("B2-round-starts-after-request")

	CoverageNeedsNoMark    = defineRule("C1-coverage-needs-no-mark")
	CoverageNeedsProcess   = defineRule("C1-coverage-needs-same-process")
	CoverageIsReadFirst    = defineRule("C2-coverage-is-read-first")
	TransferChecksSession  = defineRule("C2-transfer-checks-session")
	MergeNeedsMajority     = defineRule("C3-merge-needs-majority")
	MergeNeedsExtraSource  = defineRule("C3-restarted-needs-extra-source")
	MergeDistrustsCloned   = defineRule("C3-cloned-counts-as-restarted")
	MergeSkipsDropped      = defineRule("C3-skips-dropped-copy")
	MergeCountsOnlyMembers = defineRule("C3-counts-only-group-members")
	DropNeedsAllVoters     = defineRule("C4-drop-needs-all-voters")
	DropNeedsBlobs         = defineRule("C6-drop-needs-blobs")

	EarlyBarrierNeedsAll   = defineRule("F2-early-barrier-needs-all")
	EarlyBarrierIsFresh    = defineRule("F2-early-barrier-is-fresh")
	SkipBarrierNeedsUnseal = defineRule("F2-skip-needs-unsealed")
	CarriedNeedsUnsealed   = defineRule("F3-carried-needs-unsealed")
)
