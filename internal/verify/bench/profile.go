package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

// slowMachineShare is the share of the machines that Profile describes apart.
const slowMachineShare = 0.1

// Machine is what a recording holds about the machine that made it.
type Machine struct {
	CoreTimes harness.CoreTimes // during the measurement
	ReadyTime time.Duration
}

// Profile says where the time of a run went: that of its jobs, its nodes and its machines.
type Profile struct {
	Phases []load.PhaseSummary `json:"phases"`
	Node   NodeProfile         `json:"node"`
	// Machines describes all machines, and SlowMachines the tenth of them whose clients saw the highest p99.
	Machines     MachineProfile  `json:"machines"`
	SlowMachines *MachineProfile `json:"slow_machines,omitempty"`
}

// NodeProfile holds the mean node's seconds per second of the measurement. Threads overlap, so they need not sum to 1.
type NodeProfile struct {
	User     float64 `json:"user"`
	Kernel   float64 `json:"kernel"`
	Executor float64 `json:"executors"`
	RunQueue float64 `json:"run_queue"`
	Disk     float64 `json:"disk"`

	SentMegabitsPerSecond float64 `json:"sent_mbit_per_s"`
}

// MachineProfile describes a set of machines.
type MachineProfile struct {
	MachineCount int               `json:"count"`
	CoreShares   harness.CoreTimes `json:"core_shares"`
	// JobShare and TailShare are their clients' share of all jobs, and of the slowest 1%.
	JobShare  float64 `json:"job_share"`
	TailShare float64 `json:"tail_share"`
	// ReadySeconds is the time until all nodes of a machine were ready.
	ReadySeconds Spread `json:"ready_s"`
	P99Millis    Spread `json:"p99_ms"`
}

// Spread holds the values that half, 90% and all of the machines do not exceed.
type Spread [3]float64

func computeSpread(values []float64) Spread {
	slices.Sort(values)
	return Spread{load.GetPercentile(values, 0.5), load.GetPercentile(values, 0.9), load.GetPercentile(values, 1)}
}

type machineResult struct {
	Machine
	samples   load.Samples
	p99Millis float64
	tailCount int
}

func (r *Recording) buildProfile(samples load.Samples) Profile {
	profile := Profile{Phases: samples.SummarizePhases(), Node: r.buildNodeProfile()}
	if len(r.Machines) == 0 {
		return profile
	}
	results := make([]machineResult, len(r.Machines))
	for _, sample := range samples {
		results[sample.MachineIndex].samples = append(results[sample.MachineIndex].samples, sample)
	}
	tail := samples.SelectSlowest(load.TailShare)
	for _, sample := range tail {
		results[sample.MachineIndex].tailCount++
	}
	for index, machine := range r.Machines {
		results[index].Machine, results[index].p99Millis = machine, results[index].samples.Summarize(r.Timeout).P99Millis
	}
	slices.SortFunc(results, func(left, right machineResult) int { return cmp.Compare(right.p99Millis, left.p99Millis) })
	profile.Machines = summarizeMachines(results, len(samples), len(tail))
	if len(results) > 1 {
		slowCount := int(math.Ceil(slowMachineShare * float64(len(results))))
		profile.SlowMachines = new(summarizeMachines(results[:slowCount], len(samples), len(tail)))
	}
	return profile
}

func (r *Recording) buildNodeProfile() NodeProfile {
	nodeSeconds := r.UsageDuration.Seconds() * float64(r.NodeCount)
	if nodeSeconds == 0 {
		return NodeProfile{}
	}
	usage := &r.Usage
	return NodeProfile{
		User:     (usage.NodeCPUTime - usage.NodeKernelTime).Seconds() / nodeSeconds,
		Kernel:   usage.NodeKernelTime.Seconds() / nodeSeconds,
		Executor: usage.ExecutorCPUTime.Seconds() / nodeSeconds,
		RunQueue: usage.RunQueueTime.Seconds() / nodeSeconds,
		Disk:     usage.Counters[harness.CounterStoreSyncSeconds] / nodeSeconds,

		SentMegabitsPerSecond: usage.Counters[harness.CounterBytesSent] * 8 / 1e6 / nodeSeconds,
	}
}

func summarizeMachines(results []machineResult, jobCount, tailCount int) MachineProfile {
	profile := MachineProfile{MachineCount: len(results)}
	var coreTimes harness.CoreTimes
	var readySeconds, p99Millis []float64
	for _, result := range results {
		coreTimes = coreTimes.Add(result.CoreTimes)
		profile.JobShare += divide(float64(len(result.samples)), jobCount)
		profile.TailShare += divide(float64(result.tailCount), tailCount)
		readySeconds, p99Millis = append(readySeconds, result.ReadyTime.Seconds()), append(p99Millis, result.p99Millis)
	}
	profile.CoreShares, profile.ReadySeconds, profile.P99Millis = coreTimes.ConvertToShares(), computeSpread(readySeconds), computeSpread(p99Millis)
	return profile
}

func (p Profile) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-10s %8s %8s %8s  %s\n", "phase, ms", "p50", "p90", "p99", "cause of the slowest 1%")
	for _, phase := range p.Phases {
		fmt.Fprintf(&text, "%-10s %8.1f %8.1f %8.1f  %3.0f%%\n", phase.Name, phase.P50Millis, phase.P90Millis, phase.P99Millis, 100*phase.CauseShare)
	}
	node := p.Node
	fmt.Fprintf(&text, "a node     user %.2f%%, kernel %.2f%%, executors %.2f%%, waiting for a core %.2f%%, disk %.2f%% of the time; sends %.3f Mbit/s\n",
		100*node.User, 100*node.Kernel, 100*node.Executor, 100*node.RunQueue, 100*node.Disk, node.SentMegabitsPerSecond)
	fmt.Fprintf(&text, "cores      %s\n", formatCoreShares(p.Machines.CoreShares))
	if slow := p.SlowMachines; slow != nil {
		fmt.Fprintf(&text, "machines   half, 90%% and all of %d: ready after %.1f s; p99 %.0f ms\n", p.Machines.MachineCount, p.Machines.ReadySeconds, p.Machines.P99Millis)
		fmt.Fprintf(&text, "slowest %-2d %.0f%% of the jobs, %.0f%% of the slowest 1%%; cores %s\n", slow.MachineCount, 100*slow.JobShare, 100*slow.TailShare, formatCoreShares(slow.CoreShares))
	}
	return text.String()
}

func formatCoreShares(shares harness.CoreTimes) string {
	return fmt.Sprintf("user %.0f%%, kernel %.0f%%, interrupts %.0f%%, waiting for the disk %.0f%%, stolen %.0f%%, idle %.0f%%",
		100*shares.User, 100*shares.Kernel, 100*shares.Interrupts, 100*shares.DiskWait, 100*shares.Stolen, 100*shares.Idle)
}
