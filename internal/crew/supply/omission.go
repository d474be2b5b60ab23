package supply

import (
	"fmt"
	"strings"
)

const (
	omissionPrefix = "tally: note: "
	// MaxOmissionsSize is the size of the stderr that an outcome keeps.
	MaxOmissionsSize = 4 << 10
)

// Omission is one line for a person, which names rows, columns or a worksheet
// that tally did not count, and the reason. It can quote the sheet's text.
type Omission string

// FormatOmissions returns the stderr of a successful run, or an error if an outcome would truncate it.
func FormatOmissions(omissions []Omission) (string, error) {
	var stderr strings.Builder
	for _, omission := range omissions {
		stderr.WriteString(omissionPrefix + string(omission) + "\n")
	}
	if stderr.Len() > MaxOmissionsSize {
		return "", fmt.Errorf("the list of what is not counted exceeds %d KiB (%.200s ...); delete the total rows and the other worksheets", MaxOmissionsSize>>10, omissions[0])
	}
	return stderr.String(), nil
}

// ParseOmissions parses the stderr of a successful run of any version of tally.
func ParseOmissions(stderr string) (omissions []Omission) {
	for line := range strings.Lines(stderr) {
		if text, isOmission := strings.CutPrefix(line, omissionPrefix); isOmission {
			omissions = append(omissions, Omission(strings.TrimSuffix(text, "\n")))
		}
	}
	return omissions
}
