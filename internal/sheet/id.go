package sheet

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/supply"
)

const (
	// ProgramName is the built-in program that reads sheets.
	ProgramName = "tally"

	revisionSeparator = "/revision-"
	maxNameSize       = 100
	// idFingerprintSize is the number of hexadecimal digits that tell apart the sheets with one name on one day.
	idFingerprintSize = 12
)

var (
	dayPattern         = regexp.MustCompile(`^` + ProgramName + `/\d{4}-\d\d-\d\d/`)
	fingerprintPattern = regexp.MustCompile(`@[0-9a-f]{` + strconv.Itoa(idFingerprintSize) + `}$`)
	copyNumberPattern  = regexp.MustCompile(`\s*\(\d+\)(\.\w+)?$`)
	// copyPattern matches what a browser, a file manager or a person appends to the name of a copy or a correction.
	copyPattern = regexp.MustCompile(`(?:\.(?:csv|tsv|txt|xlsx)|\s*\(\d+\)|[/ _.-]+(?:copy|corrected|correction|fixed|final|new|rev[a-z]{0,6}|v)[ _.-]*\d*|[\s/]+)+$`)
	// misspeltRevisionPattern matches the end of an ID that was probably meant as a correction.
	misspeltRevisionPattern = regexp.MustCompile(`(?i)/\s*revis[a-z]*[ _.-]*\d+\s*$`)
)

// FormatDayPrefix returns the start of the job IDs in a day's batch.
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
	original, _ := splitRevisions(options.Replaces)
	id := fingerprintPattern.ReplaceAllString(original, "") + suffix
	if model.ValidateJobID(options.Replaces) != nil || len(id)+len(undecidedSuffix) > model.MaxJobIDSize {
		return "", newError(client.CodeInvalidRequest, "job ID %q cannot be corrected; expected UTF-8 of at most %d bytes",
			options.Replaces, model.MaxJobIDSize-len(suffix)-len(undecidedSuffix))
	}
	return id, nil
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

// cutRevision splits "ID/revision-N". Any other ID has the number 0.
func cutRevision(id string) (stem string, number uint64, isRevision bool) {
	index := strings.LastIndex(id, revisionSeparator)
	if index < 0 {
		return id, 0, false
	}
	number, err := strconv.ParseUint(id[index+len(revisionSeparator):], 10, 64)
	if err != nil {
		return id, 0, false
	}
	return id[:index], number, true
}

// splitRevisions returns the original ID and the revision numbers, of which a hand-made ID may have several.
func splitRevisions(id string) (original string, numbers []uint64) {
	stem, number, isRevision := cutRevision(id)
	if !isRevision {
		return id, nil
	}
	original, numbers = splitRevisions(stem)
	return original, append(numbers, number)
}

func formatRevisionID(stem string, number uint64) string {
	return stem + revisionSeparator + strconv.FormatUint(number, 10)
}

// GetDay is empty for an ID outside the batch of any day.
func GetDay(id string) string {
	return strings.Trim(strings.TrimPrefix(dayPattern.FindString(id), ProgramName), "/")
}

// getDirectory returns the original ID up to its last slash. In a day's batch that is the day's prefix.
func getDirectory(id string) string {
	if prefix := dayPattern.FindString(id); prefix != "" {
		return prefix
	}
	original, _ := splitRevisions(id)
	return original[:strings.LastIndexByte(original, '/')+1]
}

// FoldName returns the same key for the IDs of a file, its copies and its misnamed corrections.
// It is empty for a sheet that was sent without a name.
func FoldName(id string) string {
	original, _ := splitRevisions(id)
	name := fingerprintPattern.ReplaceAllString(original, "")
	if name != original && name == getDirectory(original) {
		return ""
	}
	return copyPattern.ReplaceAllString(supply.FoldText(name), "")
}
