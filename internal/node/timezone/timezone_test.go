package timezone

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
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

func TestAndroidZoneFollowsTheSystemProperty(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("needs a shell")
	}
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	t.Setenv("TZ", "") // restores it afterwards
	if err := os.Unsetenv("TZ"); err != nil {
		t.Fatal(err)
	}
	for name, expectedOffset := range map[string]int{"Pacific/Kiritimati": 14 * 3600, "Africa/Maputo": 2 * 3600} {
		script := "#!/bin/sh\n[ \"$1\" = persist.sys.timezone ] && echo " + name + "\n"
		if err := os.WriteFile(filepath.Join(directory, "getprop"), []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, offset := time.Now().In(loadFromSystem(true)).Zone(); offset != expectedOffset {
			t.Errorf("with the property %q the offset is %d s; expected %d", name, offset, expectedOffset)
		}
	}
}
