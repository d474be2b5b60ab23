package sim

import (
	"fmt"
	"slices"
	"time"
)

// failoverTime is how long the latency is followed after a failure. It covers an election and the evictions.
const failoverTime = 8 * time.Second

func runFailover(s *simulation) {
	s.measureRoleFailovers(2)
	s.finishScenario()
}

func runSiteFailover(s *simulation) {
	s.useBackhauls()
	s.measureRoleFailovers(3)
	s.measureBackhauls("the death of a site", func() { s.measureFailover("a site", func(d *device) bool { return d.slot.site == 1 }) })
	s.finishBackhaulScenario()
}

// measureRoleFailovers starts a load and churn that last for failureCount failures, and causes the first two.
func (s *simulation) measureRoleFailovers(failureCount int) {
	s.startFailoverLoad(failureCount)
	s.startChurn(time.Duration(failureCount)*(failoverTime+settlingTime), 0.5)
	s.measureFailover("the leader", (*device).isLeader)
	poller := s.findBusiestPoller()
	s.measureFailover("a poller", func(d *device) bool { return d == poller })
}

// findBusiestPoller returns the device that answers the most presence requests in the next 200 ms.
func (s *simulation) findBusiestPoller() (busiest *device) {
	before, maxCount := map[*process]int{}, 0
	for _, p := range s.listReachableProcesses() {
		before[p] = p.core.GetPollResultCount()
	}
	s.runFor(200 * time.Millisecond)
	for _, p := range s.listReachableProcesses() {
		if count := p.core.GetPollResultCount() - before[p]; count > maxCount {
			busiest, maxCount = p.device, count
		}
	}
	return busiest
}

func (d *device) isLeader() bool { return d.process != nil && d.process.core.GetStatus().IsLeader }

// startFailoverLoad starts a load that lasts for failureCount failures, and lets it settle.
func (s *simulation) startFailoverLoad(failureCount int) {
	s.formMesh(s.options.DeviceCount)
	s.startLoad(s.getHeadlineLoad(), settlingTime+time.Duration(failureCount)*(failoverTime+settlingTime))
	s.runFor(settlingTime)
}

// measureFailover crashes the victims, and returns the highest p99 of any second on the other devices.
func (s *simulation) measureFailover(label string, isVictim func(*device) bool) (maxTail time.Duration) {
	victims, failureTime := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return !isVictim(d) }), s.now
	s.crashDevices(victims)
	s.runFor(failoverTime + settlingTime)
	seconds := make([][]time.Duration, failoverTime/time.Second)
	for _, measured := range s.statistics.samples {
		age := measured.startTime - failureTime
		if s.regionSites != nil && (s.classifyOrigin(&measured) != "direct" || measured.origin.isSwitchedOff) {
			continue
		}
		if age >= 0 && age < failoverTime && !slices.ContainsFunc(victims, func(d *device) bool { return d.slot == measured.origin }) {
			seconds[age/time.Second] = append(seconds[age/time.Second], measured.latency)
		}
	}
	var tails []string
	for _, latencies := range slices.DeleteFunc(seconds, func(latencies []time.Duration) bool { return len(latencies) == 0 }) {
		slices.Sort(latencies)
		tail := min(getQuantile(latencies, 0.99), settlingTime)
		maxTail, tails = max(maxTail, tail), append(tails, fmt.Sprint(tail.Milliseconds()))
	}
	s.addNote("p99 in ms of each second after the death of %s (%d devices): %v", label, len(victims), tails)
	return maxTail
}
