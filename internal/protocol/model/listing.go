package model

import (
	"slices"
	"strings"
)

// RecordStage is how far one device's record of a job has come.
type RecordStage uint8

// The values of RecordStage, in the order in which they decide a read (J7).
const (
	StageNone      RecordStage = iota
	StageAccepted              // Saved without the saved flag
	StageSaved                 // Saved with the saved flag
	StageDone                  // Done without the committed flag
	StageCommitted             // Done with the committed flag
)

// GetStage returns the stage of the record, which may be nil.
func (r *Record) GetStage() RecordStage {
	switch {
	case r == nil:
		return StageNone
	case r.IsCommitted:
		return StageCommitted
	case r.IsDone():
		return StageDone
	case r.Receipt != nil:
		return StageSaved
	}
	return StageAccepted
}

// ListFilter selects the content of a listing.
type ListFilter struct {
	Prefix          string // of the job IDs
	IncludesOutputs bool   // the inline ones
	// IsProbe lists no job, and only finds the shards that cannot answer.
	IsProbe bool
	// Worker, unless it is zero, selects only the jobs whose committed outcome that device has computed.
	Worker DeviceID
	// Programs adds the jobs of these programs outside Prefix, except those under
	// ExcludedPrefixes, in which '#' stands for any digit.
	Programs         []Digest
	ExcludedPrefixes []string
}

// SelectsJob reports whether the listing has the job with this ID and program.
func (f *ListFilter) SelectsJob(id string, program Digest) bool {
	return f.FindNextID(id, slices.Contains(f.Programs, program)) == id
}

// FindNextID returns id if the listing has that job. Otherwise it has no job of the same program from id up to the result.
// isListedProgram says whether Programs has that program.
func (f *ListFilter) FindNextID(id string, isListedProgram bool) string {
	if strings.HasPrefix(id, f.Prefix) {
		return id
	}
	next := "\xff" // follows all UTF-8
	if isListedProgram {
		index := slices.IndexFunc(f.ExcludedPrefixes, func(pattern string) bool { return matchPrefix(id, pattern) })
		if index < 0 {
			return id
		}
		next = id[:len(f.ExcludedPrefixes[index])] + next
	}
	if id < f.Prefix {
		return min(next, f.Prefix)
	}
	return next
}

// SelectsOutcome reports whether the listing has a job with this committed outcome, which is nil for a saved job.
func (f *ListFilter) SelectsOutcome(outcome *Outcome) bool {
	return f.Worker == DeviceID{} || outcome != nil && outcome.Worker == f.Worker
}

func matchPrefix(id, pattern string) bool {
	if len(id) < len(pattern) {
		return false
	}
	for index := range len(pattern) {
		isDigit := id[index] >= '0' && id[index] <= '9'
		if pattern[index] == '#' && !isDigit || pattern[index] != '#' && pattern[index] != id[index] {
			return false
		}
	}
	return true
}

// ListedJob is a job that is saved or, if Outcome is set, committed.
type ListedJob struct {
	ID      string
	Spec    Spec
	Origin  Origin   // may be missing before the commit
	Outcome *Outcome // without Stderr, and with Output only if the filter includes outputs
}

// ShardFailure says why a shard's jobs are missing from a listing.
type ShardFailure struct {
	Shard          Shard
	Cause          Cause
	AwaitedDevices []DeviceID
}

// ListPage holds the jobs of one range of keys, in key order.
type ListPage struct {
	// Cause, if set, means that no shard could be asked. The other fields are then empty.
	Cause    Cause
	Jobs     []ListedJob
	Failures []ShardFailure
	// Next is the first key after the range, or zero on the last page.
	Next JobKey
}

// GetFirstKey returns the lowest key of the shard.
func (s Shard) GetFirstKey() JobKey { return JobKey{byte(s >> 4), byte(s << 4)} }
