package mutation

// The rules of presence polls and device marks.
var (
	PollCountsField          = defineRule("B3-poll-counts-field")
	PollFollowsRecovery      = defineRule("B3-poll-follows-recovery")
	SealStopsPolls           = defineRule("B3-second-seal-stops-polls")
	PollNeedsSmallChange     = defineRule("B3-poll-needs-small-change")
	PollStartsAfterRequest   = defineRule("B3-poll-starts-after-request")
	SiteCountStartsAfterPoll = defineRule("B3-site-count-starts-after-poll")
	SiteCountsOnce           = defineRule("B3-site-counts-once")
	SiteSampleNeedsMargin    = defineRule("B3-site-sample-needs-margin")
	SiteMarksNeedBarrier     = defineRule("B4-site-marks-need-barrier")
	SiteMarksEndWithEpoch    = defineRule("B4-site-marks-end-with-epoch")

	MarkFollowsAcceptances     = defineRule("J4-device-mark-follows-acceptances")
	OutdatedWriteNeedsAll      = defineRule("J6-outdated-write-needs-all")
	CoverageNeedsNoDeviceMark  = defineRule("C1-coverage-needs-no-device-mark")
	CoverageNeedsNoOpeningMark = defineRule("C1-coverage-needs-no-opening-mark")
)
