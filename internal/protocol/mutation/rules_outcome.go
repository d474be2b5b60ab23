package mutation

// The rules that keep a device's failure from becoming a job's outcome.
var (
	LimitScalesWithSpeed         = defineRule("O1-limit-scales-with-speed")
	CrashNeedsWitness            = defineRule("O2-crash-needs-witness")
	WitnessIsOtherDevice         = defineRule("O2-witness-is-other-device")
	SlowWorkerDefers             = defineRule("O3-slow-worker-defers")
	VerdictNeedsThirdRun         = defineRule("O5-verdict-needs-third-run")
	VerdictNeedsSamePlatform     = defineRule("O5-verdict-needs-same-platform")
	VerdictIgnoresTimeLimits     = defineRule("O5-verdict-ignores-time-limits")
	FaultyWorkerRunsNothing      = defineRule("O5-faulty-worker-runs-nothing")
	AttachedWorkerIsFast         = defineRule("O8-attached-worker-is-fast")
	OriginRunsOnlyNewJob         = defineRule("O8-origin-runs-only-new-job")
	CommitAwaitsVerification     = defineRule("O6-commit-awaits-verification")
	VerificationNeedsEqualResult = defineRule("O6-verification-needs-equal-result")
)
