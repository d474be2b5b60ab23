package legacy

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// Records holds the jobs of sheets, and the records about them.
type Records struct {
	// parsed holds the same jobs for the current resolver.
	parsed *resolver.Records
	jobs   map[string]*tallyJob
	logs   map[string][]*record // by name; a record outside any log is under its ID
}

// tallyJob is a sheet without its decisions. Its state is counted if it has totals.
type tallyJob struct {
	*resolver.Result
	id, program string
}

func (r *Records) addJob(job *Job) {
	if _, revisionNumbers := resolver.SplitRevisions(job.ID); job.Program == recordProgram && revisionNumbers != nil {
		r.jobs[job.ID] = &tallyJob{&resolver.Result{State: client.SheetWithdrawn}, job.ID, job.Program}
	} else if job.Program != recordProgram {
		r.jobs[job.ID] = &tallyJob{r.parsed.AddJob(&job.Job), job.ID, job.Program}
	} else if job.PendingReason == "" {
		log, _ := cutLogIndex(job.ID)
		entry := parseRecord(job.ID, job.Output)
		position, _ := slices.BinarySearchFunc(r.logs[log], entry.index, func(known *record, index int) int { return cmp.Compare(known.index, index) })
		r.logs[log] = slices.Insert(r.logs[log], position, entry)
	}
}
