package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

const (
	// regionJobRate is 750,000 jobs an hour, of which regionPhotoShare are photos.
	regionJobRate, regionPhotoShare = 208, 0.02
	// nightShare of all devices are off at night, and all of them are attached.
	nightShare = 0.7
	// wideUplink is the rate from which a site's jobs have the lowest latency target.
	wideUplink = 10e6
)

// regionPhase is a period of one load.
type regionPhase struct {
	name               string
	startTime, endTime time.Duration
}

// formRegion starts all devices within a few seconds, with the hubs of the first site as their contacts.
func (s *simulation) formRegion() {
	const rampTime = 5 * time.Second
	s.applyOptions()
	s.measureBackhauls("the cold start", func() {
		s.startSlots(s.slots[:1], 0)
		s.runFor(time.Millisecond)
		s.startSlots(s.listRegionSlots()[1:], rampTime)
		s.runFor(rampTime)
		s.awaitReadiness("the last start", 5*history.CommitTimeout)
		s.awaitProxies("that")
	})
	s.distributeProgram()
}

func (s *simulation) foundRegion() {
	s.foundMesh(len(s.slots))
	for _, d := range s.listDevices() {
		d.blobs[photoProgram.Digest] = s.now
	}
	s.startSlots(s.attachedSlots, settlingTime)
	s.runFor(settlingTime)
	s.awaitProxies("the last start")
}

// awaitProxies runs until every running attached device has a proxy with a majority.
func (s *simulation) awaitProxies(label string) {
	startTime := s.now
	lacksProxy := func(target *slot) bool {
		if target.device == nil || target.device.process == nil {
			return false
		}
		_, pong := target.device.process.attachment.selector.GetProxy()
		return pong == nil || !pong.HasMajority
	}
	if !s.runUntil(history.CommitTimeout, func() bool { return !slices.ContainsFunc(s.attachedSlots, lacksProxy) }) {
		s.fail("no-progress", "%s has no proxy %v after %s", s.attachedSlots[slices.IndexFunc(s.attachedSlots, lacksProxy)].device.name, history.CommitTimeout, label)
	}
	s.addNote("all attached devices have a proxy %v after %s", s.now-startTime, label)
}

// startRegionLoad submits small jobs at rate through the devices that are switched on, and the photos of an ordinary hour.
func (s *simulation) startRegionLoad(rate float64, duration time.Duration) {
	small := s.getHeadlineLoad()
	small.submitters = slices.DeleteFunc(s.listRegionSlots(), func(target *slot) bool { return target.isSwitchedOff })
	photoRate := regionPhotoShare * min(rate, s.getRegionJobRate())
	small.rate, small.maxAttemptCount = rate-photoRate, 1
	s.startLoad(small, duration)
	s.startLoad(loadProfile{
		rate: photoRate, submitters: small.submitters, program: photoProgram, minInputSize: minPhotoSize, maxInputSize: maxPhotoSize, maxAttemptCount: 1,
	}, duration)
}

func (s *simulation) getRegionJobRate() float64 {
	return regionJobRate * float64(s.options.DeviceCount) / MaxDeviceCount
}

func (s *simulation) runRegionPhase(name string, rate float64, duration time.Duration) regionPhase {
	s.startRegionLoad(rate, duration)
	s.measureBackhauls(name, func() { s.runFor(duration) })
	return regionPhase{name, s.now - duration, s.now}
}

func runRegion(s *simulation) {
	s.useRegion(true)
	s.formRegion()
	s.measureRegionDay()
}

func runRoutedRegion(s *simulation) {
	s.useRegion(false)
	s.foundRegion()
	s.measureRegionDay()
}

func (s *simulation) measureRegionDay() {
	duration, rate := s.options.Duration, s.getRegionJobRate()
	var phases []regionPhase
	// A failure unwinds the run, and its report needs the notes most.
	defer func() { s.noteRegionPhases(phases) }()
	s.startRegionChurn(scaleWarmUpTime + settlingTime + 4*duration)
	s.startRegionLoad(rate, scaleWarmUpTime)
	s.runFor(scaleWarmUpTime)
	s.measureDevices(func() { phases = append(phases, s.runRegionPhase("day", rate, duration)) })
	phases = append(phases, s.runRegionPhase("burst", s.options.JobRate, duration))
	s.startRegionLoad(rate, settlingTime)
	s.runFor(settlingTime)

	sleepers := slices.Clone(s.attachedSlots)
	shuffleSlice(s.random, sleepers)
	sleepers = sleepers[:int(nightShare*float64(len(s.listRegionSlots())))]
	s.switchOff(sleepers)
	phases = append(phases, s.runRegionPhase("night", rate, duration))
	s.startSlots(sleepers, duration)
	phases = append(phases, s.runRegionPhase("morning", rate, duration))
	s.finishRegionScenario()
}

func (s *simulation) finishRegionScenario() {
	s.runFor(clientWait)
	// The verification reads every ID back at once.
	s.link.backhaul.bitsPerSecond, s.link.backhaul.siteRates = math.MaxInt64, nil
	s.finishScenario()
}

// needsRelay reports whether a NAT with random ports separates origin from a member of the group of job.
func (s *simulation) needsRelay(origin *slot, job *trackedJob) bool {
	return s.regionSites != nil && s.topology != nil && slices.ContainsFunc(s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard())), func(d *device) bool {
		kinds := []siteKind{s.topology.getKind(origin.site), s.topology.getKind(d.slot.site)}
		return d.slot.site != origin.site && slices.Contains(kinds, siteRandomNAT) && !slices.Contains(kinds, siteRouted)
	})
}

// classifyOrigin names the group of sites whose target applies to the job.
func (s *simulation) classifyOrigin(measured *sample) string {
	switch site := s.regionSites[measured.origin.site]; {
	case measured.isPhoto:
		return "photos"
	case site.isSatellite:
		return "satellite"
	case site.uplink < wideUplink:
		return "under 10 Mbit/s"
	case measured.needsRelay:
		return "relayed"
	}
	return "direct"
}

// noteRegionPhases counts a refusal as a job without an outcome.
func (s *simulation) noteRegionPhases(phases []regionPhase) {
	for _, phase := range phases {
		latencies, missCounts := map[string][]time.Duration{}, map[string]int{}
		var direct []sample
		for index := range s.statistics.samples {
			measured := &s.statistics.samples[index]
			if measured.startTime < phase.startTime || measured.startTime >= phase.endTime || measured.isIsolated {
				continue
			}
			class := s.classifyOrigin(measured)
			if class == "direct" {
				direct = append(direct, *measured)
			}
			if measured.isRefused || measured.latency == never {
				missCounts[class]++
				latencies[class] = append(latencies[class], never)
			} else {
				latencies[class] = append(latencies[class], measured.latency)
			}
		}
		var table strings.Builder
		for _, class := range []string{"direct", "relayed", "under 10 Mbit/s", "satellite", "photos"} {
			if count := len(latencies[class]); count > 0 {
				fmt.Fprintf(&table, "\n  %-16s %s, %.2f%% missed", class, formatPercentiles(latencies[class]), 100*float64(missCounts[class])/float64(count))
			}
		}
		s.addNote("latency, %s:%s\n  direct, %s", phase.name, table.String(), describeSlowestPhases(direct))
	}
}

func runRegionFaults(s *simulation) {
	s.useRegion(false)
	s.foundRegion()
	duration := s.options.Duration
	loadTime := scaleWarmUpTime + 3*(failoverTime+3*settlingTime) + duration + time.Second
	s.startRegionChurn(loadTime)
	s.startRegionLoad(s.options.JobRate, loadTime)
	s.runFor(scaleWarmUpTime)
	measureDeath := func(label string, victims []*slot) {
		s.schedule(0, func() { s.switchOff(victims) })
		s.measureFailover(label, func(d *device) bool { return slices.Contains(victims, d.slot) })
		s.startSlots(victims, settlingTime)
		s.runFor(2 * settlingTime)
	}
	if leader := s.drawProcess(func(p *process) bool { return p.device.isLeader() }); leader != nil {
		measureDeath("the leader", []*slot{leader.device.slot})
	}
	if poller := s.findBusiestPoller(); poller != nil {
		measureDeath("a poller", []*slot{poller.slot})
	}
	// In a small region the largest sites are a majority.
	deadSite, deviceCount := 0, len(s.listRegionSlots())
	for deadSite+1 < len(s.regionSites) && 8*len(s.regionSites[deadSite].slots) > deviceCount {
		deadSite++
	}
	measureDeath("a large site", s.regionSites[deadSite].slots)

	isCutOff, cutCount := make([]bool, len(s.regionSites)), 0
	for _, site := range s.random.Perm(len(s.regionSites)) {
		if count := cutCount + len(s.regionSites[site].slots); 5*count <= 2*deviceCount {
			isCutOff[site], cutCount = true, count
		}
	}
	startTime := s.now
	s.startPartition(s.selectSlots(func(candidate *slot) bool { return isCutOff[candidate.site] }), false, duration)
	s.measureBackhauls("the cut", func() { s.runFor(duration - time.Millisecond) })
	s.addNote("%d shards blocked before the heal", s.countBlockedShards())
	s.runFor(time.Second)
	defer s.noteRegionPhases([]regionPhase{{"the first 8 s of the cut", startTime, startTime + failoverTime}, {"the rest of the cut", startTime + failoverTime, startTime + duration}})
	s.awaitReadiness("the heal", 2*history.CommitTimeout)
	s.finishRegionScenario()
}
