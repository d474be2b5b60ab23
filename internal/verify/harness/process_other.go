//go:build !linux

package harness

import (
	"errors"
	"os"
	"syscall"
	"time"
)

const sharedLoopbackHost = "127.0.0.1"

func makeProcessAttributes() *syscall.SysProcAttr { return nil }

func listChildren(int) []*os.Process { return nil }

func setSuspended([]*os.Process, bool) error { return errors.New("pausing a process requires Linux") }

func readResources(int) (Usage, error) { return Usage{}, nil }

// MeasureCoreTimes returns zeros, because accounting requires Linux.
func MeasureCoreTimes() CoreTimes { return CoreTimes{} }

// MeasureOwnCPUTime returns 0, because accounting requires Linux.
func MeasureOwnCPUTime() time.Duration { return 0 }

func makeNamespaceAttributes() (*syscall.SysProcAttr, error) {
	return nil, errors.New("backhauls require Linux")
}
