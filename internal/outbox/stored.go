package outbox

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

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

// HasUnsentSheets reports whether the outbox of dataDirectory has an unsent sheet, or cannot be read.
func HasUnsentSheets(dataDirectory string) bool {
	entries, err := ReadStoredEntries(dataDirectory)
	return err != nil || slices.ContainsFunc(entries, func(entry Entry) bool { return entry.IsUnsentSheet() })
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
