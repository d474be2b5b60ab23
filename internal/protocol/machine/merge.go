package machine

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
)

// MergeStage says which jobs of another history the groups of this one may still lack (V7).
type MergeStage uint8

// The values of MergeStage. Each includes the earlier ones.
const (
	MergeFinished MergeStage = iota
	MergingSavedJobs
	MergingOutcomes
	// MergeStalled means that devices of the other history have long been in contact, and have not moved.
	MergeStalled
	// MergeOutranked means that this history must move to the other.
	MergeOutranked
	// MergeRefused means that the admission policy of the other history refuses a member of this one, which prevents the merge.
	MergeRefused
)

// MaxMergeDelay bounds how long a merge delays the outcome of a saved job in the history that goes on.
const MaxMergeDelay = 25 * time.Second

// Merge is what a device knows of a merge of two histories.
type Merge struct {
	// StartedAt is when this device has learned of the latest merge, or 0.
	StartedAt time.Duration
	// AnnouncedStage is that of the latest heartbeat.
	AnnouncedStage MergeStage
	// Deadlines holds, by stage, the time until which it lasts without a heartbeat.
	Deadlines [MergeRefused + 1]time.Duration
	// UnmergedJobs is that of the latest heartbeat. It does not depend on the stage, and has no time limit.
	UnmergedJobs model.UnmergedJobs
}

// UnmergedReport is this device's part of Merge.UnmergedJobs.
type UnmergedReport struct {
	// PreviousPass and CurrentPass are the results of the latest two passes over the disputed records.
	PreviousPass, CurrentPass model.UnmergedJobs
	// IsIdle means that both are empty. DueAt is the time from which new results are reported outside a merge.
	IsIdle bool
	DueAt  time.Duration
}

// GetLocalUnmergedJobs returns the jobs that this device reports to the leader.
func (e *Env) GetLocalUnmergedJobs() model.UnmergedJobs {
	report := &e.UnmergedReport
	if report.IsIdle || e.Now() < report.DueAt && !e.MayLackJobs() {
		return model.UnmergedJobs{}
	}
	return report.PreviousPass.Union(report.CurrentPass)
}

// GetMergeStage returns the stage of the whole mesh.
func (e *Env) GetMergeStage() MergeStage {
	for stage := MergeRefused; stage > e.Merge.AnnouncedStage; stage-- {
		if deadline := e.Merge.Deadlines[stage]; deadline != 0 && e.Now() < deadline {
			return stage
		}
	}
	return e.Merge.AnnouncedStage
}

// MayLackJobs reports whether a job that its group does not know may be saved in another history.
func (e *Env) MayLackJobs() bool { return e.GetMergeStage() != MergeFinished }

// MayLackJobsIn is MayLackJobs for one shard, and includes the disputed jobs that outlast a merge.
func (e *Env) MayLackJobsIn(shard model.Shard) bool {
	return e.MayLackJobs() || e.Merge.UnmergedJobs.ContainsShard(shard)
}

// AwaitsForkedDevices reports whether this history goes on in an unfinished merge, whose fork no view need have recorded yet.
func (e *Env) AwaitsForkedDevices() bool {
	stage := e.GetMergeStage()
	return stage > MergeFinished && stage < MergeOutranked
}

// IsMerging reports whether new jobs wait for the jobs of another history.
func (e *Env) IsMerging() bool {
	stage := e.GetMergeStage()
	return stage != MergeFinished && (stage != MergeStalled || !mutation.IsRemoved(mutation.NewJobsAwaitLoser))
}

// AwaitsMergeOf reports whether id, of shard, may belong to a job that is still to be merged, so that it must not be accepted as new.
func (e *Env) AwaitsMergeOf(id string, shard model.Shard) bool {
	jobs := &e.Merge.UnmergedJobs
	return e.IsMerging() ||
		jobs.ContainsShard(shard) && jobs.MayMatchFilter(&model.ListFilter{Prefix: id}) && !mutation.IsRemoved(mutation.NewJobsAwaitUnmerged)
}

// DefersOutcomes reports whether no new outcome may be written, because another history may have one for the same job.
func (e *Env) DefersOutcomes() bool {
	stage := e.GetMergeStage()
	return stage >= MergeOutranked || stage >= MergingOutcomes && e.Now() < e.Merge.StartedAt+MaxMergeDelay
}
