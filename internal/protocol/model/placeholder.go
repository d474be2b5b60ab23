package model

import (
	"slices"
	"strings"
)

const (
	// SharedFilePrefix starts the IDs of the jobs that store published files.
	SharedFilePrefix = "ceres/shared/"
	// RepairMarkerPrefix starts the IDs of the jobs that record a finished repair of the logs of those files.
	RepairMarkerPrefix = SharedFilePrefix + "repair/"
	// LostEntryValue is the only argument of a job that fills a gap in such a log. It is no valid name.
	LostEntryValue = "?"
)

// IsPlaceholder reports whether an earlier release's repair of the shared files has written the job, which then holds no user data.
// Both sides of a fork write such jobs under the same IDs.
func (j *Job) IsPlaceholder() bool {
	if !strings.HasPrefix(j.ID, SharedFilePrefix) || j.Spec.Input.Size > 0 {
		return false
	}
	return strings.HasPrefix(j.ID, RepairMarkerPrefix) || slices.Equal(j.Spec.Parameters.Decode().Arguments, []string{LostEntryValue})
}
