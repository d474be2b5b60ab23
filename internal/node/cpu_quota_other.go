//go:build !linux

package node

import "math"

func readCPUQuota() float64 { return math.Inf(1) }
