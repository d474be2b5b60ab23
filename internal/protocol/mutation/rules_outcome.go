package mutation

// The rules that keep a device's failure from becoming a job's outcome.
var (
	LimitScalesWithSpeed = defineRule("O1-limit-scales-with-speed")
	CrashNeedsWitness    = defineRule("O2-crash-needs-witness")
	WitnessIsOtherDevice = defineRule("O2-witness-is-other-device")
	SlowWorkerDefers     = defineRule("O3-slow-worker-defers")
)
