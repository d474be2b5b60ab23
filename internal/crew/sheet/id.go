package sheet

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// ProgramName is the built-in program that reads sheets.
	ProgramName = "tally"

	maxNameSize = 100
	// idFingerprintSize is the number of hexadecimal digits that tell apart the sheets of one day.
	idFingerprintSize = 12
)

var (
	dayPattern        = regexp.MustCompile(`^` + ProgramName + `/\d{4}-\d\d-\d\d/`)
	copyNumberPattern = regexp.MustCompile(`\s*\(\d+\)(\.\w+)?$`)
)

// FormatDayPrefix returns the start of the job IDs of a day.
func FormatDayPrefix(day string) (string, error) {
	_, err := time.Parse(time.DateOnly, day)
	if err != nil {
		return "", newError(client.CodeInvalidRequest, "day is %q; expected a date such as 2027-01-08", day)
	}
	return ProgramName + "/" + day + "/", nil
}

// DeriveID returns the job ID of content under options, whose Day must be set
// unless Replaces is. Content that the mesh already has keeps its first ID.
func DeriveID(options client.SheetOptions, content []byte) (string, error) {
	return formatID(options, computeFingerprint(content))
}

func formatID(options client.SheetOptions, fingerprint string) (string, error) {
	suffix := "@" + fingerprint[:idFingerprintSize]
	if options.Replaces == "" {
		prefix, err := FormatDayPrefix(options.Day)
		return prefix + cleanName(options.Name) + suffix, err
	}
	originalID, _ := splitRevisions(strings.TrimSuffix(options.Replaces, movedSuffix))
	stem, _ := cutFingerprint(originalID)
	if model.ValidateJobID(stem+suffix) != nil {
		return "", newError(client.CodeInvalidRequest, "job ID %q cannot be corrected; expected UTF-8 of at most %d bytes", options.Replaces, model.MaxJobIDSize-len(suffix))
	}
	return stem + suffix, nil
}

// cleanName returns a file name as one path segment that needs no quoting in a shell.
func cleanName(name string) string {
	name = copyNumberPattern.ReplaceAllString(name[strings.LastIndexAny(name, `/\`)+1:], "$1")
	cleaned := strings.Join(strings.FieldsFunc(norm.NFC.String(name), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) && !strings.ContainsRune("._-", character)
	}), "-")
	return strings.ToValidUTF8(cleaned[:min(len(cleaned), maxNameSize)], "")
}

// computeFingerprint hashes content without what an editor changes by merely
// saving it: the byte-order mark, UTF-16, line endings and trailing blank lines.
func computeFingerprint(content []byte) string {
	text, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), content)
	if err == nil && bytes.IndexByte(text, 0) < 0 {
		content = bytes.Join(bytes.FieldsFunc(text, func(character rune) bool { return character == '\r' || character == '\n' }), []byte("\n"))
	}
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

// cutFingerprint splits "STEM@FINGERPRINT". Any other ID is its own stem.
func cutFingerprint(id string) (stem, fingerprint string) {
	index := len(id) - idFingerprintSize - 1
	if index < 0 || id[index] != '@' || strings.Trim(id[index+1:], "0123456789abcdef") != "" {
		return id, ""
	}
	return id[:index], id[index+1:]
}

// GetDay returns the day that a job ID names, or "".
func GetDay(id string) string {
	return strings.Trim(strings.TrimPrefix(dayPattern.FindString(id), ProgramName), "/")
}

// getDirectory returns the prefix of the ID's day, or else the original ID up to its last slash.
func getDirectory(id string) string {
	originalID, _ := splitRevisions(id)
	return cmp.Or(dayPattern.FindString(id), originalID[:strings.LastIndexByte(originalID, '/')+1])
}

// formatSheetLog returns the name of a sheet's log. It omits the file's name, so equal content has one log per day.
func formatSheetLog(id string) string {
	if _, fingerprint := cutFingerprint(id); fingerprint != "" && dayPattern.MatchString(id) {
		id = getDirectory(id) + "@" + fingerprint
	}
	const maxStemSize = 200
	if len(id) > maxStemSize {
		id = strings.ToValidUTF8(id[:maxStemSize], "") + hashKey(id)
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

func hashKey(key ...string) string {
	digest := sha256.Sum256([]byte(strings.Join(key, "\x00")))
	return hex.EncodeToString(digest[:16])
}

// CheckJobID refuses the IDs under which this or an earlier release stores records.
func CheckJobID(id string) error {
	log, index := cutLogIndex(id)
	if index >= 0 && strings.HasSuffix(log, sheetLogSuffix) ||
		slices.ContainsFunc([]string{indexPrefix, assignmentPrefix, undatedPrefix}, func(prefix string) bool { return strings.HasPrefix(id, prefix) }) ||
		slices.ContainsFunc([]string{undecidedSuffix, confirmedSuffix, datedSuffix, movedSuffix}, func(suffix string) bool { return strings.HasSuffix(id, suffix) }) {
		return newError(client.CodeInvalidRequest, "job ID %q is reserved for the records of sheets and shared files; choose another ID", id)
	}
	return nil
}
