package sim

import (
	"fmt"
	"reflect"
	"strings"
	"time"
)

// timeline holds the totals at the end of the previous second.
type timeline struct {
	traffic                                    map[reflect.Type]Traffic
	commitCount, sampleCount, healthyEvictions int
	droppedCount                               int64
}

// printTimeline describes the last simulated second: the view, the jobs that started two seconds before it, and the largest traffic.
func (s *simulation) printTimeline() {
	const maxTypeCount, sampleAge = 5, 2 * time.Second
	previous, current := s.timeline, timeline{traffic: s.sumTraffic(), commitCount: s.statistics.commitCount, healthyEvictions: s.statistics.HealthyEvictionCount}
	for _, link := range s.backhauls {
		current.droppedCount += link.dropped.MessageCount
	}
	var latencies []time.Duration
	for current.sampleCount = previous.sampleCount; current.sampleCount < len(s.statistics.samples); current.sampleCount++ {
		measured := &s.statistics.samples[current.sampleCount]
		if measured.startTime > s.now-sampleAge {
			break
		}
		if !measured.isIsolated && (s.regionSites == nil || s.classifyOrigin(measured) == "direct") {
			latencies = append(latencies, measured.latency)
		}
	}
	added := map[reflect.Type]Traffic{}
	for messageType, total := range current.traffic {
		if earlier := previous.traffic[messageType]; earlier.MessageCount <= total.MessageCount { // Otherwise a measurement has reset it.
			total = Traffic{total.MessageCount - earlier.MessageCount, total.ByteCount - earlier.ByteCount}
		}
		added[messageType] = total
	}
	var largest []string
	for _, messageType := range sortByByteCount(added)[:min(maxTypeCount, len(added))] {
		largest = append(largest, fmt.Sprintf("%s %d (%d KB)", messageType.Elem().Name(), added[messageType].MessageCount, added[messageType].ByteCount/1000))
	}
	s.timeline = current
	fmt.Fprintf(s.options.Timeline, "%v: view %d of %d, %d commits, %d healthy evicted, %d dropped; %s; %s\n", s.now, s.latestView.Epoch, s.latestView.PresentCount,
		current.commitCount-previous.commitCount, current.healthyEvictions-previous.healthyEvictions, max(0, current.droppedCount-previous.droppedCount),
		formatPercentiles(latencies), strings.Join(largest, ", "))
}
