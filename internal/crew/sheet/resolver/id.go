package resolver

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// ProgramName is the built-in program that reads sheets.
	ProgramName = "tally"
	// RevisionSeparator precedes the number in the ID of a job that replaces the one with the ID before it.
	RevisionSeparator = "/revision-"

	maxNameSize = 100
)

var copyNumberPattern = regexp.MustCompile(`\s*\(\d+\)(\.\w+)?$`)

// IsDay reports whether text is a date such as 2027-01-08.
func IsDay(text string) bool {
	if len(text) != len(time.DateOnly) {
		return false
	}
	_, err := time.Parse(time.DateOnly, text)
	return err == nil
}

// AddDays returns the date that is count days after a valid one.
func AddDays(day string, count int) string {
	date, _ := time.Parse(time.DateOnly, day)
	return date.AddDate(0, 0, count).Format(time.DateOnly)
}

// FormatDayPrefix returns the start of the job IDs of a day.
func FormatDayPrefix(day string) string { return ProgramName + "/" + day + "/" }

// GetDay returns the day that a job ID names, or "".
func GetDay(id string) string {
	rest, hasPrefix := strings.CutPrefix(id, ProgramName+"/")
	if day, _, hasSlash := strings.Cut(rest, "/"); hasPrefix && hasSlash && IsDay(day) {
		return day
	}
	return ""
}

// CleanName returns a file name as one path segment that needs no quoting in a shell, without a browser's "(1)".
func CleanName(name string) string {
	name = copyNumberPattern.ReplaceAllString(name[strings.LastIndexAny(name, `/\`)+1:], "$1")
	cleaned := strings.Join(strings.FieldsFunc(norm.NFC.String(name), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) && !strings.ContainsRune("._-", character)
	}), "-")
	return strings.ToValidUTF8(cleaned[:min(len(cleaned), maxNameSize)], "")
}

// SplitRevisions splits "ID/revision-N", which may have several such suffixes.
func SplitRevisions(id string) (originalID string, numbers []uint64) {
	index := strings.LastIndex(id, RevisionSeparator)
	if index < 0 {
		return id, nil
	}
	number, err := strconv.ParseUint(id[index+len(RevisionSeparator):], 10, 64)
	if err != nil {
		return id, nil
	}
	originalID, numbers = SplitRevisions(id[:index])
	return originalID, append(numbers, number)
}

// GetDirectory returns the prefix of the ID's day, or else the original ID up to its last slash.
func GetDirectory(id string) string {
	if day := GetDay(id); day != "" {
		return FormatDayPrefix(day)
	}
	originalID, _ := SplitRevisions(id)
	return originalID[:strings.LastIndexByte(originalID, '/')+1]
}

// FindScope returns what a sheet has in common with those that it is summed with: its day, the sum's prefix, or its directory.
func FindScope(id, day, prefix string) string {
	isSummed, coversDays := prefix != "" && strings.HasPrefix(id, prefix), strings.HasPrefix(prefix, ProgramName+"/") || strings.HasPrefix(ProgramName, prefix)
	switch {
	case IsDay(day) && isSummed && !coversDays: // that sum lacks the other sheets of the day
		return day + "/" + prefix
	case IsDay(day):
		return day
	case isSummed:
		return prefix + "*"
	}
	return GetDirectory(id) + "*"
}

// FormatDevice returns the short ID of a device in events.
func FormatDevice(device model.DeviceID) string { return device.String()[:8] }

// HashKey returns 32 hexadecimal digits that identify parts.
func HashKey(parts ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return hex.EncodeToString(digest[:16])
}

// compareIDs puts ID before ID(1), and ID/revision-9 before ID/revision-10.
func compareIDs(left, right string) int {
	return cmp.Or(cmp.Compare(len(left), len(right)), strings.Compare(left, right))
}
