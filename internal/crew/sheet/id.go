package sheet

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// ProgramName is the built-in program that reads sheets.
	ProgramName = resolver.ProgramName
	// SharedFilePrefix starts the IDs of the jobs that store published files.
	SharedFilePrefix = model.SharedFilePrefix
	// eventVariable is the environment variable of a sheet's job that holds its event.
	eventVariable = "CERES_SHEET"
	// tokenSize is the number of hexadecimal digits of a token and of a fingerprint.
	tokenSize = 12
)

// The prefixes of job IDs; see doc.go.
const (
	reservedPrefix = "ceres/"
	eventPrefix    = ProgramName + "/" + reservedPrefix
	decisionPrefix = eventPrefix + "event/"
	senderPrefix   = eventPrefix + "sender/"
	finishPrefix   = eventPrefix + "finish/"
)

var (
	eventProgram  = event.ProgramDigest.String()
	tallyPrograms = programs.ListDigests(ProgramName)
)

// GetDay returns the day that a job ID names, or "".
func GetDay(id string) string { return resolver.GetDay(id) }

// FormatDevice returns the short ID of a device in events.
func FormatDevice(device model.DeviceID) string { return resolver.FormatDevice(device) }

// JoinSites returns the first few names, and the number of the others.
func JoinSites(names []string) string { return resolver.JoinSites(names) }

// CheckDay refuses anything but a date.
func CheckDay(day string) error {
	if !resolver.IsDay(day) {
		return newError(client.CodeInvalidRequest, "day is %q; expected a date such as 2027-01-08", day)
	}
	return nil
}

func isToken(text string) bool {
	return len(text) == tokenSize && strings.Trim(text, "0123456789abcdef") == ""
}

// FormatID returns the job ID of a file that is sent with options and token. options.Day must be set unless Replaces is.
// The ID of a correction starts like that of its target, so that a listing of a day has all versions of its sheets.
func FormatID(options client.SheetOptions, token string) (string, error) {
	if !isToken(token) {
		return "", newError(client.CodeInvalidRequest, "token is %q; expected %d lowercase hexadecimal digits", token, tokenSize)
	}
	if options.Replaces == "" {
		return resolver.FormatDayPrefix(options.Day) + resolver.CleanName(options.Name) + "@" + token, CheckDay(options.Day)
	}
	stem, _ := resolver.SplitRevisions(legacy.TrimAlias(options.Replaces))
	if index := strings.LastIndexByte(stem, '@'); index >= 0 && isToken(stem[index+1:]) {
		stem = stem[:index]
	}
	if model.ValidateJobID(stem+"@"+token) != nil || model.ValidateJobID(options.Replaces) != nil || strings.HasPrefix(stem, reservedPrefix) {
		return "", newError(client.CodeInvalidRequest, "job ID %q cannot be corrected; expected that of a sheet, in UTF-8 of at most %d bytes",
			options.Replaces, model.MaxJobIDSize-tokenSize-1)
	}
	return stem + "@" + token, nil
}

// computeFingerprint hashes content without what an editor changes by merely
// saving it: the byte-order mark, UTF-16, line endings and empty lines.
func computeFingerprint(content []byte) string {
	text, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), content)
	if err == nil && bytes.IndexByte(text, 0) < 0 {
		content = bytes.Join(bytes.FieldsFunc(text, func(character rune) bool { return character == '\r' || character == '\n' }), []byte("\n"))
	}
	return computeDigest(content)[:tokenSize]
}

func computeDigest(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

// CheckJobID refuses the IDs under which this or an earlier release stores events and records.
func CheckJobID(id string) error {
	if strings.HasPrefix(id, reservedPrefix) || strings.HasPrefix(id, eventPrefix) || isPartID(id) || legacy.IsReservedID(id) {
		return newError(client.CodeInvalidRequest, "job ID %q is reserved for the records of sheets and shared files; choose another ID", id)
	}
	return nil
}

// IsHidden reports whether a listing of prefix omits a job: an event, or a published file unless prefix selects only those.
func IsHidden(id string, spec model.Spec, prefix string) bool {
	if strings.HasPrefix(id, SharedFilePrefix) {
		return !strings.HasPrefix(prefix, SharedFilePrefix)
	}
	_, revisionNumbers := resolver.SplitRevisions(id) // the first release stored a withdrawal as a revision
	return spec.Program.Digest == event.ProgramDigest && revisionNumbers == nil
}

// IsEvent reports whether a job, given the digest of its program, is an event or a record about sheets.
func IsEvent(id, program string) bool {
	return program == eventProgram && (isOwnEventID(id) || legacy.IsSource(id, program))
}

// IsResolverInput reports whether the sum of some day may depend on a job, given the digest of its program.
func IsResolverInput(id, program string) bool {
	if program == eventProgram {
		return IsEvent(id, program) || strings.HasPrefix(id, template.Prefix)
	}
	return GetDay(id) != "" || slices.Contains(tallyPrograms, program)
}

// ListInputPrefixes returns the ID prefixes of the jobs on which the states of the sheets under prefix depend.
func ListInputPrefixes(prefix string) []string {
	const tallyPrefix = ProgramName + "/"
	switch {
	case prefix == "":
		return []string{""}
	case strings.HasPrefix(tallyPrefix, prefix), strings.HasPrefix(prefix, tallyPrefix):
		return []string{prefix[:min(len(prefix), len(tallyPrefix))], legacy.SiteDecisionLog, template.Prefix}
	}
	return []string{prefix, eventPrefix, template.Prefix}
}

// DescribeFailure returns the whole reason why a job did not succeed, or "" if it did.
func DescribeFailure(outcome *model.Outcome) string {
	return client.DescribeFailure(outcome.Limit.String(), outcome.ExitCode, string(outcome.Stderr))
}
