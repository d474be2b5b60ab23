package outbox

import (
	"os"
	"path/filepath"
)

// DirectoryName is the outbox's directory within a data directory.
const DirectoryName = "outbox"

// CountStoredJobs returns the number of entries in the outbox of dataDirectory, without changing it.
func CountStoredJobs(dataDirectory string) (jobCount int, err error) {
	files, err := os.ReadDir(filepath.Join(dataDirectory, DirectoryName))
	for _, file := range files {
		if filepath.Ext(file.Name()) == jobSuffix {
			jobCount++
		}
	}
	return jobCount, err
}
