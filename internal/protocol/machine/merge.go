package machine

import "time"

// MergeStage says which jobs of another history the groups of this one may still lack (V7).
type MergeStage uint8

// The values of MergeStage. Each includes the earlier ones.
const (
	MergeFinished MergeStage = iota
	MergingSavedJobs
	MergingOutcomes
)

// MaxMergeDelay bounds how long a merge delays the outcome of a saved job.
const MaxMergeDelay = 25 * time.Second

// Merge is what a device knows of a merge of two histories.
type Merge struct {
	// StartedAt is when this device has learned of the latest merge, or 0.
	StartedAt time.Duration
	// AnnouncedStage is that of the latest heartbeat.
	AnnouncedStage MergeStage
	// Deadlines holds, by stage, the time until which it lasts without a heartbeat.
	Deadlines [MergingOutcomes + 1]time.Duration
}

// GetMergeStage returns the stage of the whole mesh.
func (e *Env) GetMergeStage() MergeStage {
	for stage := MergingOutcomes; stage > e.Merge.AnnouncedStage; stage-- {
		if deadline := e.Merge.Deadlines[stage]; deadline != 0 && e.Now() < deadline {
			return stage
		}
	}
	return e.Merge.AnnouncedStage
}

// IsMerging reports whether a job that its group does not know may be saved in another history.
func (e *Env) IsMerging() bool { return e.GetMergeStage() != MergeFinished }

// DefersOutcomes reports whether no new outcome may be written, because another history may have one for the same job.
func (e *Env) DefersOutcomes() bool {
	return e.GetMergeStage() == MergingOutcomes && e.Now() < e.Merge.StartedAt+MaxMergeDelay
}
