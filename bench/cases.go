package main

import (
	"slices"
	"strings"
	"time"
)

const (
	nodeCount = 5
	inputSize = 1024
)

type systemName string

const (
	// ceres sends concurrent jobs through job streams, and ceresPut each in a request of its own.
	ceres    systemName = "ceres"
	ceresPut systemName = "ceres-put"
	// etcdDirect and natsDirect take two writes per job: the submitter saves the job, runs it
	// itself and commits the result.
	etcdDirect systemName = "etcd"
	natsDirect systemName = "nats"
	// etcdQueue takes three: a separate worker watches for jobs and claims each one first.
	etcdQueue systemName = "etcd-queue"
)

type faultKind string

const (
	killFault  faultKind = "kill"
	pauseFault faultKind = "pause"
)

// benchmarkCase is one load, applied to each of Systems. Durations are nanoseconds in JSON.
type benchmarkCase struct {
	Name    string       `json:"name"`
	Systems []systemName `json:"systems"`

	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	// Rate is the jobs per second of an open loop. If it is 0, the loop is closed with Concurrency
	// clients. IsSaturated replaces Concurrency with each system's own.
	Rate        int  `json:"rate,omitempty"`
	Concurrency int  `json:"concurrency,omitempty"`
	IsSaturated bool `json:"saturated,omitempty"`

	// RoundTrip is added between nodes. Every client is on the same device as the node that it uses.
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// IsClientAtLeader attaches the client of a peer to the leader instead of a follower.
	IsClientAtLeader bool `json:"client_at_leader,omitempty"`

	// Fault hits the leader of a peer, or a Ceres node without clients, FaultOffset after the warm-up.
	Fault         faultKind     `json:"fault,omitempty"`
	FaultOffset   time.Duration `json:"fault_offset_ns,omitempty"`
	PauseDuration time.Duration `json:"pause_duration_ns,omitempty"`
}

func listSystems() []systemName {
	return []systemName{ceres, ceresPut, etcdDirect, etcdQueue, natsDirect}
}

func listCases(isQuick bool) []benchmarkCase {
	pickDuration := func(full, quick time.Duration) time.Duration {
		if isQuick {
			return quick
		}
		return full
	}
	const second = time.Second

	saturated := benchmarkCase{
		Name: "T2", Systems: listSystems(), IsSaturated: true, IsClientAtLeader: true,
		Warmup: pickDuration(2*second, second), Duration: pickDuration(10*second, 3*second),
	}
	sequential := benchmarkCase{
		Name: "T3", Systems: []systemName{ceres, etcdDirect, etcdQueue, natsDirect}, Concurrency: 1, RoundTrip: 50 * time.Millisecond,
		Warmup: pickDuration(2*second, second/2), Duration: pickDuration(10*second, 2*second),
	}
	// Both peers need one round trip per write here, so one of them is enough.
	atLeader := sequential
	atLeader.Name, atLeader.Systems, atLeader.IsClientAtLeader = "T3-leader", []systemName{etcdDirect}, true

	kill := benchmarkCase{
		Name: "T4-kill", Systems: []systemName{ceres, etcdDirect, natsDirect}, Rate: 500, Fault: killFault,
		Warmup: pickDuration(second, second/2), Duration: pickDuration(15*second, 4*second), FaultOffset: pickDuration(2*second, second/2),
	}
	pause := kill
	pause.Name, pause.Fault, pause.PauseDuration = "T4-pause", pauseFault, pickDuration(8*second, 3*second)
	return []benchmarkCase{saturated, sequential, atLeader, kill, pause}
}

// selectCases returns the cases that opts names, each limited to the systems that opts names.
func selectCases(opts *options) []benchmarkCase {
	var selected []benchmarkCase
	for _, benchmark := range listCases(opts.Quick) {
		benchmark.Systems = slices.DeleteFunc(slices.Clone(benchmark.Systems), func(system systemName) bool {
			return !slices.Contains(opts.Systems, string(system))
		})
		if slices.Contains(opts.Cases, benchmark.Name) && len(benchmark.Systems) > 0 {
			selected = append(selected, benchmark)
		}
	}
	return selected
}

func joinCaseNames() string {
	var names []string
	for _, benchmark := range listCases(false) {
		names = append(names, benchmark.Name)
	}
	return strings.Join(names, ",")
}

func joinSystemNames() string {
	var names []string
	for _, system := range listSystems() {
		names = append(names, string(system))
	}
	return strings.Join(names, ",")
}
