package sim

// ClaimRepairSpace models a full disk as one whose reserve is intact.
func (p *process) ClaimRepairSpace(_ int, canUseReserve bool) bool {
	return canUseReserve || p.HasDiskSpace()
}
