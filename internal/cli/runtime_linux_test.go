package cli

import (
	"slices"
	"testing"
)

func TestOnlyUnchangedPagesOfTheExecutableAreReleased(t *testing.T) {
	const smaps = `1000-2000 r-xp 00000000 fe:00 7      /opt/my ceres
Anonymous:             0 kB
Swap:                  0 kB
2000-3000 r--p 00001000 fe:00 7      /opt/my ceres
Anonymous:             4 kB
Swap:                  4 kB
3000-4000 r--p 00002000 fe:00 7      /opt/my ceres
Anonymous:             0 kB
Swap:                  4 kB
4000-5000 rw-p 00003000 fe:00 7      /opt/my ceres
Anonymous:             0 kB
5000-6000 r-xp 00000000 00:00 0
Anonymous:             4 kB
`
	if ranges, expected := listCleanMappings(smaps, "/opt/my ceres"), [][2]uintptr{{0x1000, 0x2000}}; !slices.Equal(ranges, expected) {
		t.Errorf("listCleanMappings = %x; expected %x", ranges, expected)
	}
	releaseExecutablePages() // The process must survive it.
}
