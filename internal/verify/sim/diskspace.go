package sim

import "math"

// The functions of this file follow the node's disk monitor. The fault of a full disk leaves its reserve intact.

func (d *device) getReserve() int { return d.diskCapacity / 4 }

// getFreeSize returns the space above the reserve. Every blob counts as an output.
func (p *process) getFreeSize() int {
	d := p.device
	switch {
	case p.now < d.diskFullUntil:
		return 0
	case d.diskCapacity == 0:
		return math.MaxInt
	}
	return d.diskCapacity - d.getReserve() - p.size - len(d.blobs)*int(p.simulation.executor.blobSize)
}

func (p *process) HasDiskSpace() bool { return p.getFreeSize() > 0 }

func (p *process) IsDiskLow(pendingSize int) bool {
	isLow := p.getFreeSize()-pendingSize <= p.device.getReserve()/2
	if isLow && p.device.diskCapacity > 0 {
		p.scheduleCollector()
	}
	return isLow
}

func (p *process) GetDiskHeadroom() float64 {
	reserve := p.device.getReserve()
	return float64(p.getFreeSize()-reserve/2) / float64(max(1, reserve))
}

func (p *process) ClaimRepairSpace(_ int, canUseReserve bool) bool {
	if canUseReserve {
		return p.getFreeSize() >= -p.device.getReserve()/2
	}
	return p.getFreeSize() > p.device.getReserve()/4
}
