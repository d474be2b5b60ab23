package legacy

import (
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/programs"
)

const (
	// idFingerprintSize is the number of hexadecimal digits that end the ID of a sent sheet.
	idFingerprintSize = 12
	// programCount is the number of builds of tally before sheets were events.
	programCount = 20
)

var (
	recordProgram = event.ProgramDigest.String()
	tallyPrograms = programs.ListDigests(resolver.ProgramName)[:programCount]
)

// ListOtherPrefixes returns prefixes that cover the events under ceres/ except the three logs
// that [Convert] reads. A filter can only exclude, and one that covers too few only costs time.
func ListOtherPrefixes() (prefixes []string) {
	for _, start := range strings.Fields("a b c de f g h i j k l m n o p q r sc se sh st su t u v w x y z") {
		prefixes = append(prefixes, indexPrefix+start)
	}
	return prefixes
}

// TrimAlias removes the suffix with which an earlier release told an assigned sheet from a queued one.
func TrimAlias(id string) string { return strings.TrimSuffix(id, movedSuffix) }

// cutFingerprint splits "STEM@FINGERPRINT". Any other ID is its own stem.
func cutFingerprint(id string) (stem, fingerprint string) {
	index := len(id) - idFingerprintSize - 1
	if index < 0 || id[index] != '@' || strings.Trim(id[index+1:], "0123456789abcdef") != "" {
		return id, ""
	}
	return id[:index], id[index+1:]
}

// formatSheetLog returns the name of a sheet's log. It omits the file's name, so equal content has one log per day.
func formatSheetLog(id string) string {
	if _, fingerprint := cutFingerprint(id); fingerprint != "" && resolver.GetDay(id) != "" {
		id = resolver.GetDirectory(id) + "@" + fingerprint
	}
	const maxStemSize = 200
	if len(id) > maxStemSize {
		id = strings.ToValidUTF8(id[:maxStemSize], "") + resolver.HashKey(id)
	}
	return id + sheetLogSuffix
}

// cutLogIndex splits the ID of a log's entry into the log's name and the index. The index of any other ID is -1.
func cutLogIndex(id string) (log string, index int) {
	start := strings.LastIndexByte(id, '/') + 1
	number, err := strconv.ParseUint(id[start:], 10, 31)
	if err != nil {
		return id, -1
	}
	return id[:start], int(number)
}

// IsReservedID reports whether id has the form of a record about one sheet, or of a sheet without a day.
func IsReservedID(id string) bool {
	log, index := cutLogIndex(id)
	return index >= 0 && strings.HasSuffix(log, sheetLogSuffix) || strings.HasPrefix(id, assignmentPrefix) || strings.HasPrefix(id, undatedPrefix) ||
		slices.ContainsFunc([]string{undecidedSuffix, confirmedSuffix, datedSuffix, movedSuffix}, func(suffix string) bool { return strings.HasSuffix(id, suffix) })
}

// IsSource reports whether a job without an event, which runs the program with that digest, is an input of [Convert].
func IsSource(id, program string) bool {
	if program != recordProgram {
		return slices.Contains(tallyPrograms, program)
	}
	if log, _ := cutLogIndex(id); strings.HasPrefix(id, indexPrefix) {
		return log == DayLog || log == SiteDecisionLog || log == earlyLog
	}
	_, revisionNumbers := resolver.SplitRevisions(id)
	return IsReservedID(id) || revisionNumbers != nil
}
