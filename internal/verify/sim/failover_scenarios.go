package sim

import (
	"fmt"
	"slices"
	"time"
)

// failoverTime is how long the latency is followed after a failure. It covers an election and the evictions.
const failoverTime = 8 * time.Second

func runFailover(s *simulation) {
	s.startFailoverLoad(1)
	s.measureFailover("the leader", (*device).isLeader)
	s.finishScenario()
}

func runSiteFailover(s *simulation) {
	s.useBackhauls()
	s.startFailoverLoad(2)
	s.measureFailover("the leader", (*device).isLeader)
	s.measureFailover("a site", func(d *device) bool { return d.slot.site == 1 })
	s.finishBackhaulScenario()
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
	s.addNote("p99 in ms of each second after the death of %s: %v", label, tails)
	return maxTail
}
