package outbox

import (
	"cmp"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

// Entry is a job that is not known to be saved.
type Entry struct {
	ID string
	// Spec lacks Parameters, whose names are resolved before the first submission.
	Spec       model.Spec
	Parameters client.Parameters
	FileName   string // for the job's origin
	// Sheet is set for a sheet, which the node's own tally reads, so Spec has no
	// program. Its Rejection is why it does not count, and ends once that is settled.
	Sheet *sheet.Draft
	progress
	// Failure is this device's own error in the latest attempt, such as a failed read. The entry stays queued.
	Failure string
	// LacksHeader means that only the name of the file is known, which is ID.
	LacksHeader bool

	fileName  string
	sequence  uint64 // orders the sheets of one outbox
	queueTime time.Time
	// requestKey identifies the request that has queued it, if a repetition could resolve its inputs to other versions.
	requestKey string
}

// progress is what the attempts to submit an entry have decided. The entry's file holds it.
type progress struct {
	// SharedDigests replace Parameters.SharedInputs in every attempt, if those have a name.
	SharedDigests []string `json:",omitempty"`
	// ClosureVersions has the versions with which the attempts of a route may have saved it, the latest last.
	ClosureVersions []string `json:",omitempty"`
	// Rejection is the reason why the job is not submitted again. A rejected entry
	// stays until it is removed, so that its owner learns of it.
	Rejection string `json:",omitempty"`
	// IsCorrupt means that Rejection ends when the same job is queued again.
	IsCorrupt bool `json:",omitempty"`
	// IsSaved means that Rejection is the state of a sheet that the mesh has saved.
	IsSaved bool `json:",omitempty"`
	// SavedID is the ID of that sheet.
	SavedID string `json:",omitempty"`
}

// IsUnsentSheet reports whether a day's sum may depend on the entry, and cannot learn of it from the mesh.
// Queries, this device's sums and exports of its data directory all use this rule.
func (e *Entry) IsUnsentSheet() bool {
	return !e.IsSaved && (e.LacksHeader || e.Sheet != nil || sheet.IsResolverInput(e.ID, e.Spec.Program.Digest.String()))
}

// DescribeAsSheet returns the entry as a sum lists it. location names its outbox.
func (e *Entry) DescribeAsSheet(location string) client.Sheet {
	return client.Sheet{ID: e.ID, State: client.SheetQueued, Reason: "it is in " + location + ": " + cmp.Or(e.Rejection, e.Failure, "not sent yet")}
}
