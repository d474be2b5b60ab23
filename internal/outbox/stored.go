package outbox

import (
	"errors"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/node"
)

// DirectoryName is the outbox's directory within a data directory.
const DirectoryName = node.OutboxPath

// ReadStoredEntries returns the entries in the outbox of dataDirectory, without changing it.
func ReadStoredEntries(dataDirectory string) ([]Entry, error) {
	directory := filepath.Join(dataDirectory, DirectoryName)
	files, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return readEntries(directory, files), err
}

// IsJobFileName reports whether id may be that of an entry with LacksHeader.
func IsJobFileName(id string) bool {
	return len(id) == len(formatJobFileName("")) && filepath.Ext(id) == jobSuffix
}

func readEntries(directory string, files []os.DirEntry) (entries []Entry) {
	for _, file := range files {
		if filepath.Ext(file.Name()) == jobSuffix {
			entries = append(entries, readEntry(directory, file.Name()))
		}
	}
	return entries
}
