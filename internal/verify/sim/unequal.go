package sim

import "time"

// The model of Options.HasUnequalDevices.
const (
	// slowSlotCount of every slowSlotPeriod slots hold slow devices.
	slowSlotCount, slowSlotPeriod    = 3, 20
	minSlowSyncTime, maxSlowSyncTime = 20 * time.Millisecond, 100 * time.Millisecond
	// Every device stalls for briefStallDuration, once per meanBriefStallInterval.
	briefStallDuration     = 300 * time.Millisecond
	meanBriefStallInterval = time.Minute
)

// isSlowSlot depends on the seed, so that the founder is slow in some runs, such as that of seed 1.
func (s *simulation) isSlowSlot(index int) bool {
	return s.options.HasUnequalDevices && (uint64(index)+s.options.Seed)%slowSlotPeriod < slowSlotCount
}

func (p *process) drawSyncTime() time.Duration {
	if p.device.slot.isSlow {
		return p.random.drawDuration(minSlowSyncTime, maxSlowSyncTime)
	}
	return p.random.drawDuration(p.simulation.syncTime/4, p.simulation.syncTime*7/4)
}

// scheduleBriefStall stalls random devices until the verification. A stall is no fault: it
// extends no deadline, justifies no eviction, and clients do not avoid the device.
func (s *simulation) scheduleBriefStall() {
	s.schedule(s.random.drawInterval(float64(max(len(s.slots), s.options.DeviceCount))/meanBriefStallInterval.Seconds()), func() {
		if s.hasFaultsStopped {
			return
		}
		if d := drawChoice(s.random, s.slots...).device; d != nil && d.process != nil && !d.process.isPaused() {
			d.process.briefStallUntil = s.now + briefStallDuration
			s.withholdEvents(d.process, briefStallDuration, false)
		}
		s.scheduleBriefStall()
	})
}

// acceptsClients reports whether the clients of a load may select p.
func (p *process) acceptsClients() bool {
	return !p.isPaused() || p.pausedUntil == p.briefStallUntil
}
