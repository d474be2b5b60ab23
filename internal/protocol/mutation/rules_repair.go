package mutation

// The rules for restarted disks that no mark names, and for records from before a recovery.
var (
	ClaimNeedsNoMark        = defineRule("C3-claim-needs-no-mark")
	ClaimNeedsSecondDevice  = defineRule("C3-claim-needs-second-device")
	MergeAwaitsPresent      = defineRule("C3-restarted-awaits-present")
	RestoreIsRemembered     = defineRule("C3-restore-is-remembered")
	RecoveryVerifiesRecords = defineRule("C7-recovery-verifies-records")
	BranchVerifiesRecords   = defineRule("C7-branch-verifies-records")
)
