package supply

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	omissionPrefix = "tally: note: "
	deliveryPrefix = "tally: delivery with the content hash "
	// MaxOmissionsSize is the size of the stderr that an outcome keeps.
	MaxOmissionsSize = 4 << 10
)

// Omission is one line for a person, which names rows, columns or a worksheet
// that tally did not count, and the reason. It can quote the sheet's text.
type Omission string

// FormatStderr returns the stderr of a successful run, or an error if an outcome would truncate it.
// deliveryHash covers the cells of a sheet whose quantities are titled as received, and is 0 for any other.
func FormatStderr(omissions []Omission, deliveryHash uint64) (string, error) {
	var stderr strings.Builder
	if deliveryHash != 0 {
		stderr.WriteString(deliveryPrefix + strconv.FormatUint(deliveryHash, 16) + "\n")
	}
	for _, omission := range omissions {
		stderr.WriteString(omissionPrefix + string(omission) + "\n")
	}
	if stderr.Len() > MaxOmissionsSize {
		return "", fmt.Errorf("the list of what is not counted exceeds %d KiB (%.200s ...); delete the total rows and the other worksheets", MaxOmissionsSize>>10, omissions[0])
	}
	return stderr.String(), nil
}

// ParseDeliveryHash returns the hash that FormatStderr has written, or "".
func ParseDeliveryHash(stderr string) string {
	line, isDelivery := strings.CutPrefix(stderr, deliveryPrefix)
	if !isDelivery {
		return ""
	}
	hash, _, _ := strings.Cut(line, "\n")
	return hash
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
