package mutation

// The rules of witnessed marks.
var (
	MarkNeedsWitnesses         = defineRule("B5-mark-needs-witnesses")
	SealStopsWitnesses         = defineRule("B5-seal-stops-witnesses")
	WitnessedMarksAreDurable   = defineRule("B5-witnessed-marks-are-durable")
	WitnessCarriesMarks        = defineRule("B5-witness-carries-marks")
	WitnessMustRun             = defineRule("B5-running-mesh-counts-no-disk")
	RestartedWitnessNeedsExtra = defineRule("B5-restarted-needs-extra-witness")
	CopyIsNoWitness            = defineRule("B5-copy-is-no-witness")
	WitnessFollowsAcceptances  = defineRule("J4-witness-follows-acceptances")
	ClosingChecksPreviousView  = defineRule("V3-closing-checks-previous-view")
	IntervalEndReportsMarks    = defineRule("V3-interval-end-reports-marks")
	ClosingImpliesMarks        = defineRule("V3-closing-implies-marks")
)
