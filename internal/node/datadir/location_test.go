package datadir

import (
	"encoding/json"
	"testing"
	"time"
)

func TestIsRelocated(t *testing.T) {
	persistent, transient := makeLocation("/a", "id1", "", false), makeLocation("/a", "id1", "board1", true)
	// The hash is that of the machine ID "id1".
	formatOne := location{Location: "f3436f50b2f7f161:/a\ufffd\ufffd"}
	for name, test := range map[string]struct {
		recorded, current location
		isCopy, expected  bool
	}{
		"restored in place":           {persistent, persistent, true, false},
		"other mount point":           {persistent, makeLocation("/b", "id1", "", false), false, false},
		"copy at another path":        {persistent, makeLocation("/b", "id1", "", false), true, true},
		"image on another machine":    {persistent, makeLocation("/a", "id2", "", false), false, true},
		"root became read-only":       {persistent, makeLocation("/a", "id1", "", true), false, false},
		"reboot of a read-only root":  {transient, makeLocation("/a", "id2", "board1", true), false, false},
		"copy on a read-only root":    {transient, makeLocation("/a", "id2", "board1", true), true, true},
		"image on another board":      {transient, makeLocation("/a", "id2", "board2", true), false, true},
		"format 1 with invalid UTF-8": {formatOne, makeLocation("/a\xe9\xe8", "id1", "", false), false, false},
		"format 1 at another path":    {formatOne, makeLocation("/b", "id1", "", false), false, true},
		"format 1 on another machine": {formatOne, makeLocation("/a\xe9\xe8", "id2", "", true), false, true},
	} {
		encoded, err := json.Marshal(DeviceRecord{location: test.recorded})
		requireNoError(t, err)
		var record DeviceRecord
		requireNoError(t, json.Unmarshal(encoded, &record))
		if actual := record.isRelocated(test.current, test.isCopy); actual != test.expected {
			t.Errorf("%s: isRelocated = %t; expected %t", name, actual, test.expected)
		}
	}
}

func TestIsSameFileIdentity(t *testing.T) {
	const fatTime, preciseTime = 1_800_000_000_010_000_000, 1_800_000_000_010_000_123
	for name, test := range map[string]struct {
		recorded uint64
		change   time.Duration
		expected bool
	}{
		"no birth times":       {0, 0, true},
		"inode number":         {4711, 1, false},
		"precise, next tick":   {preciseTime, fatTimeUnit, false},
		"precise, an hour":     {preciseTime, time.Hour, false},
		"exFAT remount":        {fatTime, -fatTimeUnit, true},
		"FAT in another zone":  {fatTime, -5*time.Hour - 45*time.Minute, true},
		"FAT copy":             {fatTime, 100 * time.Millisecond, false},
		"FAT copy after weeks": {fatTime, 14 * 24 * time.Hour, false},
	} {
		if actual := isSameFileIdentity(test.recorded+uint64(test.change), test.recorded); actual != test.expected {
			t.Errorf("%s: isSameFileIdentity = %t; expected %t", name, actual, test.expected)
		}
	}
}
