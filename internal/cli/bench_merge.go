package cli

import (
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/verify/bench"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

type benchMergeFlags struct {
	Merge            bool          `group:"Merging" help:"Run nothing: check the recordings together and print their combined figures."`
	Recordings       []string      `arg:"" optional:"" name:"recording" help:"Files written by --record, for --merge."`
	ClockUncertainty time.Duration `group:"Merging" default:"100ms" help:"Largest offset between the machines' clocks."`

	Outage            []bench.DurationRange `group:"Merging" placeholder:"START-END" help:"A period without a majority, counted from the start time. Repeatable."`
	Cut               bench.DurationRange   `group:"Merging" placeholder:"START-END" help:"A period in which the network was partitioned."`
	MinorityRecording []string              `group:"Merging" placeholder:"FILE" help:"A recording whose nodes were all on the minority side of --cut. Repeatable."`
	MinorityEndpoint  []int                 `group:"Merging" placeholder:"INDEX" help:"Endpoints on the minority side, counted from 0 in the --endpoints-file of every recording."`
}

func (f *benchMergeFlags) mergeRecordings() (*bench.Report, error) {
	for _, path := range f.MinorityRecording {
		if !slices.Contains(f.Recordings, path) {
			return nil, fmt.Errorf("--minority-recording %s is not among the recordings", path)
		}
	}
	var recordings []*bench.Recording
	cut := history.Partition{Interval: history.Interval{Start: f.Cut.Min, End: f.Cut.Max}}
	for recordingIndex, path := range f.Recordings {
		recording, err := bench.ReadRecording(path)
		if err != nil {
			return nil, err
		}
		recordings = append(recordings, recording)
		isMinority := slices.Contains(f.MinorityRecording, path)
		for nodeIndex := range harness.MaxNodeCount {
			if isMinority || slices.Contains(f.MinorityEndpoint, nodeIndex) {
				cut.Minority = append(cut.Minority, bench.GetMergedNodeIndex(recordingIndex, nodeIndex))
			}
		}
	}
	merged, err := bench.MergeRecordings(recordings)
	if err != nil {
		return nil, err
	}
	if len(cut.Minority) > 0 {
		merged.History.Merge(&history.History{Partitions: []history.Partition{cut}, HasFaults: true})
	}
	for _, outage := range f.Outage {
		merged.History.Merge(&history.History{Outages: []history.Interval{{Start: outage.Min, End: outage.Max}}, HasFaults: true})
	}
	report := merged.BuildReport(f.ClockUncertainty)
	return report, report.Verdict.GetError()
}
