package chaos

import (
	"context"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
)

// Scenario is a named sequence of faults.
type Scenario struct {
	Name        string
	Description string
	// DefaultRate is the background load in jobs per second.
	DefaultRate float64
	// DefaultDuration is the length of the main phase, which Description calls D.
	DefaultDuration time.Duration

	// NeedsBackhauls means that Config.Cluster must have sites and a BackhaulRate.
	NeedsBackhauls bool

	execute     func(context.Context, *run) error
	lateShare   float64 // of the nodes is started by the scenario
	isFaultFree bool
}

// ListScenarios returns all scenarios.
func ListScenarios() []*Scenario {
	makePartition := func(name, description string, execute func(context.Context, *run) error) *Scenario {
		return &Scenario{Name: name, Description: description, DefaultRate: 100, DefaultDuration: 90 * time.Second, execute: execute}
	}
	return []*Scenario{
		{
			Name: "fault-free", Description: "No faults for D; judges the executions per job.",
			DefaultRate: 100, DefaultDuration: 30 * time.Second, execute: runFaultFree, isFaultFree: true,
		},
		{
			Name: "churn", Description: "Field churn for D; then every remaining original process is replaced.",
			DefaultRate: 100, DefaultDuration: 5 * time.Minute, execute: churnScenario{returnShare: harness.FieldReturnShare}.execute,
		},
		{
			Name: "turnover", Description: "Like churn, but every replacement is a new device with an empty disk.",
			DefaultRate: 42, DefaultDuration: 30 * time.Minute, execute: churnScenario{}.execute,
		},
		{
			Name: "discovery-storm", Description: "Half of the nodes join within D, racing the old ones for the same IDs.",
			DefaultRate: 500, DefaultDuration: 30 * time.Second, execute: runDiscoveryStorm, lateShare: 0.5,
		},
		{
			Name: "stalled-worker", Description: "A worker's node, executor or both pause mid-job for D/8, D/2 and D.",
			DefaultRate: 20, DefaultDuration: 8 * time.Second, execute: runStalledWorker,
		},
		{
			Name: "retry-storm", Description: "Clients with short timeouts retry at once for D; then 5 times the capacity for D.",
			DefaultRate: 2000, DefaultDuration: 15 * time.Second, execute: runRetryStorm,
		},
		{
			Name: "flood", Description: "One device submits twice the mesh's capacity in jobs of 50 ms to 3 s for D; the others keep working.",
			DefaultRate: 20, DefaultDuration: 30 * time.Second, execute: runFlood,
		},
		{
			Name: "backhaul", Description: "Eight sites behind shared backhauls, under churn: 42 jobs/s, the rate, and 42 again, each for D. Not part of 'all'.",
			DefaultRate: 2000, DefaultDuration: 20 * time.Second, execute: runBackhaul, NeedsBackhauls: true,
		},
		makePartition("partition-70-30", "30% of the nodes are cut off for D, under churn.", partitionScenario{0.3, []harness.Direction{harness.DropBothWays}}.execute),
		makePartition("partition-60-40", "40% of the nodes are cut off for D, under churn.", partitionScenario{0.4, []harness.Direction{harness.DropBothWays}}.execute),
		makePartition("partition-50-50", "An even split for D, under churn: neither side may commit.", partitionScenario{0.5, []harness.Direction{harness.DropBothWays}}.execute),
		makePartition("partition-one-way", "30% cannot send for D, then cannot receive for D, under churn.",
			partitionScenario{0.3, []harness.Direction{harness.DropToMajority, harness.DropToMinority}}.execute),
		makePartition("partition-flapping", "30% are cut off and reconnected every few seconds for D, under churn.", runFlappingPartition),
		{
			Name: "submitter-death", Description: "For D, submitters die just after \"saved\", and nobody polls.",
			DefaultDuration: 30 * time.Second, execute: runSubmitterDeath,
		},
		{
			Name: "worker-death", Description: "For D, workers die with jobs in every phase of the commit.",
			DefaultRate: 20, DefaultDuration: 30 * time.Second, execute: runWorkerDeath,
		},
		{
			Name: "leader-death", Description: "For D, the member that runs barrier rounds dies, then its successor mid-proposal.",
			DefaultRate: 100, DefaultDuration: 45 * time.Second, execute: runLeaderDeath,
		},
		{
			Name: "disk-faults", Description: "Nodes restart with the same, an old, an empty, a cloned and a bit-flipped disk, D apart.",
			DefaultRate: 100, DefaultDuration: 5 * time.Second, execute: runDiskFaults,
		},
		{
			Name: "repair", Description: "Three nodes in turn are killed and return after D; then a new device joins.",
			DefaultRate: 42, DefaultDuration: 30 * time.Second, execute: runRepair,
		},
		{
			Name: "rolling-shutdown", Description: "All nodes stop one by one over D, and start in another order over D.",
			DefaultRate: 50, DefaultDuration: 30 * time.Second, execute: runRollingShutdown,
		},
		{
			Name: "kill-all", Description: "Every node gets SIGKILL at once under load, and restarts after D.",
			DefaultRate: 100, DefaultDuration: 2 * time.Second, execute: runKillAll,
		},
	}
}
