package sim

import (
	"cmp"
	"slices"
	"time"
)

// The region has sites of 5 to 1,000 devices, of which four in five are attached.
const (
	regionMeanSiteSize, regionMinSiteSize = 200, 5
	devicesPerMember                      = 5
	// A site's uplink has uplinkPerDevice for each device, times a factor from 0.5 to 2, within these bounds.
	uplinkPerDevice, minUplink, maxUplink = 50e3, 0.5e6, 50e6
	// satelliteDelay raises the round trip between sites to 600 ms.
	satelliteDelay = 275 * time.Millisecond
	// regionReturnShare of the devices that drop out return with their disks, after meanAbsence.
	regionReturnShare, meanAbsence = 0.85, 30 * time.Second
)

// regionSite holds the slots of both roles.
type regionSite struct {
	slots       []*slot
	uplink      int64
	isSatellite bool
}

// getSiteLabel returns the hash of --site. Only the region has labels, because its sites exceed a /24 subnet.
func (s *simulation) getSiteLabel(target *slot) uint32 {
	if s.regionSites == nil {
		return 0
	}
	return uint32(mixHash(0, uint64(target.site)+1)>>32) | 1
}

// listRegionSiteSizes returns sizes that add up to about deviceCount. They follow the fourth power of the rank, so the largest is five times the mean.
func listRegionSiteSizes(deviceCount, siteCount int) []int {
	sizes, mean := make([]int, siteCount), max(0, float64(deviceCount)/float64(siteCount)-regionMinSiteSize)
	for rank := range sizes {
		position := (float64(rank) + 0.5) / float64(siteCount)
		sizes[rank] = regionMinSiteSize + int(5*mean*position*position*position*position+0.5)
	}
	return sizes
}

// useRegion creates the slots of the region. The sites are the same for every seed. The first is large, routed and near.
func (s *simulation) useRegion(hasNAT bool) {
	siteCount := cmp.Or(s.options.SiteCount, max(3, s.options.DeviceCount/regionMeanSiteSize))
	s.options.SiteCount = siteCount
	s.useBackhauls()
	s.executor.hasAttachedWorkers = true
	random, sizes := newGenerator(1), listRegionSiteSizes(s.options.DeviceCount, siteCount)
	slices.Reverse(sizes)
	if hasNAT {
		s.topology = &topology{hubCount: 2}
	}
	for index, size := range sizes {
		uplink := int64(min(maxUplink, max(minUplink, float64(size)*uplinkPerDevice*drawChoice(random, 0.5, 0.7, 1, 1, 1.4, 2))))
		site, delay := &regionSite{uplink: cmp.Or(s.options.BackhaulRate, uplink), isSatellite: index%10 == 8}, time.Duration(0)
		if site.isSatellite {
			delay = satelliteDelay
		}
		s.regionSites, s.link.siteDelays = append(s.regionSites, site), append(s.link.siteDelays, delay)
		s.link.backhaul.siteRates = append(s.link.backhaul.siteRates, site.uplink)
		if hasNAT {
			s.topology.kinds = append(s.topology.kinds, campKinds[index%len(campKinds)])
		}
		memberCount := max(1, (size+devicesPerMember/2)/devicesPerMember)
		for host := range size {
			if host >= memberCount {
				site.slots = append(site.slots, s.addAttachedSlot(site.slots[host%memberCount]))
				continue
			}
			added := s.addSlotInSite(index, host)
			added.isRemote, site.slots = site.isSatellite || site.uplink < 2e6, append(site.slots, added)
		}
	}
}

// startSlots starts the devices of slots at random times within duration, and creates those that are missing.
func (s *simulation) startSlots(slots []*slot, duration time.Duration) {
	for _, target := range slots {
		s.schedule(s.random.drawDuration(0, duration), func() {
			target.isSwitchedOff = false
			if target.device == nil {
				s.createDevice(target, newImage()).blobs[sharedProgram.Digest] = s.now
				target.device.blobs[photoProgram.Digest] = s.now
			}
			s.startDevice(target.device)
		})
	}
}

func (s *simulation) listRegionSlots() []*slot { return slices.Concat(s.slots, s.attachedSlots) }

// startRegionChurn kills a tenth of the running devices of both roles each minute, until the faults stop. Each slot starts again.
func (s *simulation) startRegionChurn(duration time.Duration) {
	slots := s.listRegionSlots()
	s.scheduleRepeatedly(fieldChurnRate*float64(len(slots))/60, duration, func() {
		target := drawChoice(s.random, slots...)
		isSpared := s.options.HasStableDevices && !target.isAttached && s.isStableSlot(target) && s.random.IntN(stableLifetimeFactor) != 0
		if target.device == nil || target.device.process == nil || isSpared {
			return
		}
		if !target.isAttached {
			s.watchRepair(target.device.process)
		}
		s.crashDevice(target.device)
		s.schedule(min(2*meanAbsence, s.random.drawInterval(1/meanAbsence.Seconds())), func() {
			if target.isSwitchedOff || target.device.process != nil || s.hasFaultsStopped {
				return
			}
			if !s.random.drawChance(regionReturnShare) {
				s.destroyDevice(target.device)
			}
			s.startSlots([]*slot{target}, 0)
		})
	})
}

func (s *simulation) switchOff(slots []*slot) {
	for _, target := range slots {
		target.isSwitchedOff = true
		if target.device != nil {
			s.crashDevice(target.device)
		}
	}
}
