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

// Kind is what the title of a sheet's quantities says that they are. It is the first line of stderr, and empty for a neutral title.
type Kind string

// The values of Kind.
const (
	KindStock    Kind = "tally: the quantities are stock on hand\n"
	KindReceived Kind = "tally: the quantities were received\n"
)

// Omission is one line for a person, which names rows, columns or a worksheet
// that tally did not count, and the reason. It can quote the sheet's text.
type Omission string

// FormatStderr returns the stderr of a successful run, or an error if an outcome would truncate it.
func FormatStderr(omissions []Omission, kind Kind) (string, error) {
	var stderr strings.Builder
	stderr.WriteString(string(kind))
	for _, omission := range omissions {
		stderr.WriteString(omissionPrefix + string(omission) + "\n")
	}
	if stderr.Len() > MaxOmissionsSize {
		return "", fmt.Errorf("the list of what is not counted exceeds %d KiB (%.200s ...); delete the total rows and the other worksheets", MaxOmissionsSize>>10, omissions[0])
	}
	return stderr.String(), nil
}

// ParseKind returns the kind that FormatStderr has written.
func ParseKind(stderr string) Kind {
	for _, kind := range []Kind{KindStock, KindReceived} {
		if strings.HasPrefix(stderr, string(kind)) {
			return kind
		}
	}
	return ""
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
