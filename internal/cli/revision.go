package cli

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
)

// revisionSeparator joins the ID of a job and the number of its correction.
const revisionSeparator = "/revision-"

// revisionTable maps each original ID that has a correction to the ID of its latest one.
type revisionTable map[string]string

// splitRevision returns the original ID and the revision numbers, of which a correction of a correction has several.
func splitRevision(id string) (original string, numbers []uint64) {
	index := strings.LastIndex(id, revisionSeparator)
	if index < 0 {
		return id, nil
	}
	number, err := strconv.ParseUint(id[index+len(revisionSeparator):], 10, 64)
	if err != nil {
		return id, nil
	}
	original, numbers = splitRevision(id[:index])
	return original, append(numbers, number)
}

func (t revisionTable) addJob(job *client.ListedJob) error {
	original, numbers := splitRevision(job.ID)
	_, latestNumbers := splitRevision(t[original])
	// IDs that differ only in leading zeros are ordered as text, so that every listing keeps the same one.
	if len(numbers) > 0 && cmp.Or(slices.Compare(numbers, latestNumbers), strings.Compare(job.ID, t[original])) > 0 {
		t[original] = job.ID
	}
	return nil
}

// isLatest also rejects a correction that arrived after the table was built, because its predecessor is listed.
func (t revisionTable) isLatest(id string) bool {
	original, _ := splitRevision(id)
	return id == cmp.Or(t[original], original)
}
