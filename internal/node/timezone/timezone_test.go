package timezone

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestLoadFollowsTheZoneFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "localtime")
	t.Setenv("TZ", ":"+path)
	for _, expectedOffset := range []int32{14 * 3600, -12 * 3600} {
		// A TZif file without transitions, and with one type whose abbreviation has four bytes.
		content, _ := binary.Append(slices.Concat([]byte("TZif"), make([]byte, 16)), binary.BigEndian, []int32{0, 0, 0, 0, 1, 4, expectedOffset})
		if err := os.WriteFile(path, append(content, "\x00\x00LOC\x00"...), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, offset := time.Now().In(Load()).Zone(); offset != int(expectedOffset) {
			t.Errorf("the offset is %d s; expected %d", offset, expectedOffset)
		}
	}
}
