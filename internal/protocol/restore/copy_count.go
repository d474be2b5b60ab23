package restore

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// auditedOutput holds what a pass has learned about one output.
type auditedOutput struct {
	wire.JobOutput
	// copySites and pendingSites have the site of each copy that exists, and of each that is being fetched.
	copySites, pendingSites []model.SiteID
	// recordedCount counts the members that keep the output with its record.
	recordedCount int
	hasSource     bool
	// supersedingCount counts the members whose committed record of the job, which has jobID, has another output.
	supersedingCount int
	jobID            string
}

// lacksCopies reports whether the existing and pending copies of output fall short of the target.
func (p *auditPass) lacksCopies(output auditedOutput) bool {
	return p.quota.CountCopies(slices.Concat(output.copySites, output.pendingSites)) < p.targetCount
}

// needsCopyAt reports whether a device at site should add a copy.
func (p *auditPass) needsCopyAt(output auditedOutput, site model.SiteID) bool {
	return output.hasSource && output.supersedingCount == 0 && p.quota.NeedsCopyAt(slices.Concat(output.copySites, output.pendingSites), site, p.targetCount)
}
