package uptime

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Read returns the current reading.
func Read() Reading {
	var elapsed unix.Timespec
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &elapsed) != nil {
		return Reading{}
	}
	return Reading{strings.TrimSpace(string(bootID)), time.Duration(elapsed.Nano())}
}
