package bench

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

// makeTimedSample returns a job with a lease of 50 ms and a write of writeTime.
func makeTimedSample(writeTime time.Duration) load.Sample {
	sample := load.Sample{Start: time.Second, End: time.Second + 50*time.Millisecond + writeTime}
	sample.Phases.AddTime(model.PhaseLease, 50*time.Millisecond)
	sample.Phases.AddTime(model.PhaseWrite, writeTime)
	return sample
}

func TestProfileAttributesTheTailToPhasesAndMachines(t *testing.T) {
	fast, slow := makeRecording(1, 0), makeRecording(1, 0)
	fast.Samples = slices.Repeat(load.Samples{makeTimedSample(10 * time.Millisecond)}, 150)
	fast.Machines = []Machine{{CoreTimes: harness.CoreTimes{User: 1, Idle: 3}, ReadyTime: time.Second}}
	// The write is shorter than the lease, but further above its median.
	resubmitted := makeTimedSample(10 * time.Millisecond)
	resubmitted.AnsweringNode, resubmitted.End = 1, 2*time.Second
	slow.Samples = append(slices.Clone(fast.Samples[:48]), makeTimedSample(40*time.Millisecond), resubmitted)
	slow.Machines = []Machine{{CoreTimes: harness.CoreTimes{User: 1, Stolen: 3}, ReadyTime: 5 * time.Second}}
	slow.UsageDuration, slow.Usage = 2*time.Second, harness.Usage{NodeCPUTime: 9 * time.Second, NodeKernelTime: 3 * time.Second}

	merged, err := MergeRecordings([]*Recording{fast, slow})
	if err != nil {
		t.Fatal(err)
	}
	profile := merged.BuildReport(0).Profile
	expectedPhases := []load.PhaseSummary{
		{Name: "lease", P50Millis: 50, P90Millis: 50, P99Millis: 50},
		{Name: "write", P50Millis: 10, P90Millis: 10, P99Millis: 10, CauseShare: 0.5},
		{Name: "failover", CauseShare: 0.5},
	}
	if !slices.Equal(profile.Phases, expectedPhases) {
		t.Errorf("phases are %+v; expected %+v", profile.Phases, expectedPhases)
	}
	if expected := (NodeProfile{User: 0.5, Kernel: 0.25}); profile.Node != expected {
		t.Errorf("the mean node is %+v; expected %+v", profile.Node, expected)
	}
	expectedSlow := MachineProfile{
		MachineCount: 1, CoreShares: harness.CoreTimes{User: 0.25, Stolen: 0.75}, JobShare: 0.25, TailShare: 1,
		ReadySeconds: Spread{5, 5, 5}, P99Millis: Spread{1000, 1000, 1000},
	}
	if *profile.SlowMachines != expectedSlow || profile.Machines.P99Millis != (Spread{60, 1000, 1000}) {
		t.Errorf("machines are %+v, the slow ones %+v; expected those to be %+v", profile.Machines, *profile.SlowMachines, expectedSlow)
	}
}
