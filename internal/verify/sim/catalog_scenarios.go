package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// runNames measures the headline load twice, the second time beside a publication and ten lookups each second.
func runNames(s *simulation) {
	const warmUpTime = 10 * time.Second
	c, keys, duration := s.startCatalogChecker(), listKeys("name", 200), s.options.Duration
	s.formMesh(s.options.DeviceCount)
	c.writeKeys(s.drawProcess(isReachable), keys...)
	s.startChurn(warmUpTime+2*duration, 0.5)
	s.runFor(warmUpTime)
	c.readTimes, c.writeTimes = nil, nil
	startTime := s.now
	s.startLoad(s.getHeadlineLoad(), 2*duration)
	s.runMeasured(duration)
	isUsable := func(p *process) bool { return isJoined(p) && p.core.GetStatus().IsMember }
	c.startClients(1, 10, duration, isUsable, func() string { return drawChoice(s.random, keys...) })
	s.runMeasured(duration)
	s.finishScenario()
	s.noteLatency("without names", startTime, startTime+duration)
	s.noteLatency("with names", startTime+duration, never)
	s.addNote("lookups: %s\npublications: %s; %d refused for another version, %d failed requests",
		formatPercentiles(c.readTimes), formatPercentiles(c.writeTimes), c.refusedCount, c.failureCount)
}

// prepareHistories forms a mesh with one job, and then releases it from the checks that follow one history.
func (s *simulation) prepareHistories(deviceCount int) *catalogChecker {
	c := s.startCatalogChecker()
	s.tuning.ShardCount = 2
	s.formMesh(deviceCount)
	job, _ := s.commitNewJob(clientWait)
	s.requestAnswer(s.drawProcess(isReachable), job, nil, clientWait)
	s.runFor(15 * time.Second)
	s.releaseAllHistories()
	s.fork.answers = slices.Clone(s.history.Operations)
	return c
}

// requireVersionCounts demands that the merge ends, and that every device then returns so many versions of each key.
func (c *catalogChecker) requireVersionCounts(expectedCounts map[string]int) {
	c.requireMergedJobs()
	c.runFor(history.CommitTimeout)
	c.requiresRecordedForks = true
	for _, d := range c.listDevices() {
		for _, entry := range c.requestUpdate(d.process, model.CatalogChange{}) {
			if expected, isJudged := expectedCounts[entry.Key]; isJudged && len(entry.Versions) != expected {
				c.fail("false-conflict", "%s returns %d versions of key %q; expected %d", d.name, len(entry.Versions), entry.Key, expected)
			}
		}
	}
}

// runForkedNames lets both sides of a fork publish each second, to the same keys and to keys of their own, and reads throughout the merge.
func runForkedNames(s *simulation) {
	c := s.prepareHistories(s.options.DeviceCount)
	devices := s.listDevices()
	remnant, others := devices[:(len(devices)-1)/2], devices[(len(devices)-1)/2:]
	c.writeKeys(devices[0].process, "unchanged", "remnant", "others", "both", concurrentKey)
	c.writeKeys(devices[0].process, "last") // The versions of the last shared view have a shorter memory.
	s.splitHistory(remnant, others)
	c.writeKeys(remnant[0].process, append(listKeys("new", drawChoice(s.random, 1, 150)), "both")...)
	c.writeKeys(others[0].process, "both")
	for index, side := range [][]*device{remnant, others} {
		isOnSide := func(p *process) bool { return slices.Contains(side, p.device) }
		ownKey := []string{"remnant", "others"}[index]
		c.startClients(1, 1, 2*time.Minute, isOnSide, func() string { return drawChoice(s.random, ownKey, ownKey, ownKey, "both", concurrentKey) })
	}
	s.runFor(2*time.Minute + 5*time.Second)
	s.linkFaults, c.requiresRecordedForks = nil, true
	c.startClients(0, 10, time.Minute, isAnyProcess, nil)
	c.requireVersionCounts(map[string]int{"unchanged": 1, "last": 1, "remnant": 1, "others": 1, "both": 2, "new-0": 1})
	c.writeKeys(s.drawProcess(isAnyProcess), "both")
	c.requireVersionCounts(map[string]int{"both": 1})
}

// runUndecidedName takes images while only the leader has accepted a view with a write. The originals choose another view for
// that epoch and write the key twice. The images decide the first write, and then one original returns.
func runUndecidedName(s *simulation) {
	c := s.prepareHistories(s.options.DeviceCount)
	devices := s.listDevices()
	leader := s.drawProcess(func(p *process) bool { return p.core.GetStatus().IsLeader }).device
	others := removeDevices(slices.Clone(devices), leader)
	c.writeKeys(leader.process, "name")
	s.syncDisks()
	s.dropMessages(s.selectDevices(leader), s.selectDevices(others...), classViewAccept)
	c.publishName(leader.process, "name", func(*process) bool { return false })
	s.runFor(1500 * time.Millisecond)
	for _, d := range devices {
		s.backUpDevice(d)
	}
	s.crashDevice(leader)
	s.linkFaults = nil
	s.runFor(15 * time.Second)
	for range 2 {
		c.writeKeys(others[0].process, "name")
	}
	s.syncDisks()
	s.crashDevices(devices)
	original := others[0].clone()
	for _, d := range devices {
		s.rollBackDevice(d)
	}
	s.runFor(30 * time.Second)
	c.requestUpdate(leader.process, model.CatalogChange{})
	s.restoreImage(others[0], &original, false)
	s.runFor(30 * time.Second)
	c.requireVersionCounts(map[string]int{"name": 2})
}

// runPolledName lets a device poll for the catalog while it lacks the view of a write: first one that every member
// has accepted and only the leader has installed and read, and then one that all other members have installed (N2).
// With an even seed the mesh is busy, so the device asks a shared poller.
func runPolledName(s *simulation) {
	c, isBusy := s.startCatalogChecker(), s.options.Seed%2 == 0
	if s.tuning.ShardCount = 2; isBusy {
		s.tuning.RatePerPoller = 5
	}
	s.formMesh(s.options.DeviceCount)
	if isBusy {
		s.startLoad(loadProfile{rate: 20, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, 20*time.Second)
	}
	leader := s.drawProcess(func(p *process) bool { return p.core.GetStatus().IsLeader })
	reader := s.drawProcess(func(p *process) bool { return p != leader })
	c.writeKeys(leader, "name")
	for _, lag := range []struct {
		devices slotFilter
		classes messageClass
	}{{s.selectDevices(leader.device).invert(), classHeartbeat}, {s.selectDevices(reader.device), classHeartbeat | classBarrierCall}} {
		s.runFor(5 * time.Second)
		s.dropMessages(allSlots, lag.devices, lag.classes|classViewTransfer)
		epoch := leader.core.GetView().Epoch
		c.sendUpdate(reader, c.createWrite(leader.core.GetView().Catalog, "name"), func(model.Catalog) {})
		s.runUntil(time.Minute, func() bool { return leader.core.GetView().Epoch > epoch })
		for _, p := range []*process{leader, reader} {
			c.sendUpdate(p, model.CatalogChange{}, func(model.Catalog) {})
			s.runFor(300 * time.Millisecond)
		}
		s.linkFaults = nil
	}
	c.requestUpdate(reader, model.CatalogChange{})
	s.commitNewJob(clientWait)
	s.finishScenario()
}
