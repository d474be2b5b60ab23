package bench

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

// recordingFormat names the file format and its version. It is the gzip comment.
const recordingFormat = "ceres bench recording 2"

// Recording is everything that one bench process observed. Its times count from
// the start of the warm-up.
type Recording struct {
	StartTime                 time.Time // agreed between machines, or zero
	Warmup, Duration, Timeout time.Duration
	NodeCount, GroupSize      int
	Burst                     load.Burst
	// IsShare is set if the nodes are only a part of the mesh, so that their
	// executions are not those of this recording's jobs.
	IsShare bool

	History  history.History
	Samples  load.Samples
	Defects  load.Defects
	ReadBack load.ReadBack

	ReadyTime time.Duration
	KillCount int
	// VictimCount nodes were hit by Config.Fault.
	VictimCount int
	// Backlog holds the sum of the nodes' uncommitted records at every backlogInterval.
	Backlog []int
	// Usage and DriverCPUTime were consumed in UsageDuration, while UsageJobCount jobs completed.
	UsageDuration time.Duration
	Usage         harness.Usage
	DriverCPUTime time.Duration
	UsageJobCount int
	// Machines has one entry for each recording that was merged.
	Machines []Machine
	// Backhaul is nil unless the local sites have backhauls.
	Backhaul *harness.BackhaulLoad
	// SitedJobCount jobs have a worker whose site is known.
	SitedJobCount, SameSiteJobCount int
}

// WriteFile stores the recording as compressed gob.
func (r *Recording) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write the recording: %w", err)
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	compressor.Comment = recordingFormat
	return errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

// ReadRecording loads a file that WriteFile wrote.
func ReadRecording(path string) (*Recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil || decompressor.Comment != recordingFormat {
		return nil, fmt.Errorf("%s does not have the format %q", path, recordingFormat)
	}
	recording := &Recording{}
	if err := gob.NewDecoder(decompressor).Decode(recording); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if _, err := io.Copy(io.Discard, decompressor); err != nil { // gzip verifies its checksum at the end.
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return recording, nil
}

// GetMergedNodeIndex returns the index that MergeRecordings gives to a node of the recording at recordingIndex.
func GetMergedNodeIndex(recordingIndex, nodeIndex int) int {
	return recordingIndex*harness.MaxNodeCount + nodeIndex
}

// MergeRecordings combines the recordings of all machines of one run. It modifies them.
func MergeRecordings(recordings []*Recording) (*Recording, error) {
	first := recordings[0]
	merged := &Recording{StartTime: first.StartTime, Warmup: first.Warmup, Duration: first.Duration, Timeout: first.Timeout, GroupSize: first.GroupSize, Burst: first.Burst}
	for index, part := range recordings {
		if index > 0 && (part.StartTime.IsZero() || !part.StartTime.Equal(first.StartTime) || part.Warmup != first.Warmup || part.Duration != first.Duration) {
			return nil, fmt.Errorf("recording %d has start time %v, warm-up %v and duration %v; expected those of the first, with an agreed start time",
				index+1, part.StartTime.Format(time.RFC3339), part.Warmup, part.Duration)
		}
		for operationIndex := range part.History.Operations {
			operation := &part.History.Operations[operationIndex]
			operation.Node = GetMergedNodeIndex(index, operation.Node)
		}
		for processIndex := range part.History.Processes {
			process := &part.History.Processes[processIndex]
			process.Node = GetMergedNodeIndex(index, process.Node)
		}
		merged.History.Merge(&part.History)
		for sampleIndex := range part.Samples {
			part.Samples[sampleIndex].MachineIndex = index
		}
		merged.Machines = append(merged.Machines, part.Machines...)
		merged.UsageDuration = max(merged.UsageDuration, part.UsageDuration)
		merged.Samples = append(merged.Samples, part.Samples...)
		merged.Defects.Count += part.Defects.Count
		merged.Defects.Examples = append(merged.Defects.Examples, part.Defects.Examples...)
		merged.ReadBack.ReadCount += part.ReadBack.ReadCount
		merged.ReadBack.RefusedCount += part.ReadBack.RefusedCount
		merged.ReadBack.UnreadableCount += part.ReadBack.UnreadableCount
		merged.ReadBack.UnreadableExample = max(merged.ReadBack.UnreadableExample, part.ReadBack.UnreadableExample)
		merged.NodeCount += part.NodeCount
		merged.ReadyTime = max(merged.ReadyTime, part.ReadyTime)
		merged.KillCount += part.KillCount
		merged.VictimCount += part.VictimCount
		merged.Usage.Add(&part.Usage)
		merged.DriverCPUTime += part.DriverCPUTime
		merged.UsageJobCount += part.UsageJobCount
		merged.SitedJobCount += part.SitedJobCount
		merged.SameSiteJobCount += part.SameSiteJobCount
	}
	return merged, nil
}

func (r *Recording) selectMeasuredSamples() load.Samples {
	return r.Samples.SelectStarted(r.Warmup, r.Warmup+r.Duration)
}
