package node

import (
	"time"

	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// An attached device checks its path only when a call has taken slowCallTime, and at most once in pathCheckInterval.
	slowCallTime      = 500 * time.Millisecond
	pathCheckInterval = 30 * time.Second
	// Each size is probed pathProbeCount times.
	pathProbeCount    = 5
	pathProbeInterval = 200 * time.Millisecond
)

// runPathChecks splits this device's datagrams, and so its proxy's, while only small ones pass.
func (a *attachment) runPathChecks() {
	for {
		select {
		case <-a.context.Done():
			return
		case <-a.slowCalls:
		}
		if member, _ := a.client.GetProxy(); member != nil && a.checkPath(member) {
			a.waitForDelay(pathCheckInterval)
		}
	}
}

// checkPath reports whether member has answered.
func (a *attachment) checkPath(member *model.Peer) bool {
	a.transport.TakeEchoes()
	smallCount := 0
	for range pathProbeCount {
		a.transport.SendProbe(member, transport.ProbeFullSize)
		a.transport.SendProbe(member, 0)
		a.transport.Flush()
		a.waitForDelay(pathProbeInterval)
		for _, echo := range a.transport.TakeEchoes() {
			smallCount++
			if echo.Probe == transport.ProbeFullSize {
				a.transport.SetSplitting(false)
				return true
			}
		}
	}
	// One small echo may be the only one that a distant proxy has had time for.
	if smallCount > 1 {
		a.node.logger.Warn("only small datagrams pass between this device and its proxy, so it splits larger ones", "address", member.Address)
		a.transport.SetSplitting(true)
	}
	return smallCount > 0
}

func (d *driver) waitForDelay(delay time.Duration) {
	select {
	case <-d.context.Done():
	case <-time.After(delay):
	}
}
