//go:build unix

package descriptors

import (
	"math"
	"syscall"
)

func getLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32))
}
