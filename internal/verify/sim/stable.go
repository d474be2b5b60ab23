package sim

import (
	"cmp"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	// One of every stableSlotPeriod slots of a site holds devices that drop out stableLifetimeFactor times less often.
	stableSlotPeriod, stableLifetimeFactor = 4, 20
	// declaredStableAge is their Tuning.StableAge with Options.HasStableDevices.
	declaredStableAge = time.Second
	// fullHistorySize is 14 days of outcomes, in bytes.
	fullHistorySize = 15.5e9
)

func (s *simulation) isStableSlot(target *slot) bool {
	return target.host%stableSlotPeriod == 0
}

func (s *simulation) getTuning(target *slot) machine.Tuning {
	tuning := s.tuning
	if s.options.HasStableDevices && s.isStableSlot(target) {
		tuning.StableAge = declaredStableAge
	}
	return tuning
}

// drawChurnVictim returns a running process, or nil.
func (s *simulation) drawChurnVictim() *process {
	for {
		victim := s.drawProcess(isAnyProcess)
		if victim == nil || !s.options.HasStableDevices && !s.hasUnequalLifetimes || !s.isStableSlot(victim.device.slot) || s.random.IntN(stableLifetimeFactor) == 0 {
			return victim
		}
	}
}

// copyCounts holds the committed records that a slot has sent for repair.
type copyCounts struct{ total, acrossSites int }

func (c *copyCounts) addReply(reply *wire.SyncReply, isAcrossSites bool) {
	for _, page := range reply.Pages {
		c.total += len(page.Records)
		if isAcrossSites {
			c.acrossSites += len(page.Records)
		}
	}
}

// takeCopyCounts returns the sums since its last call.
func (s *simulation) takeCopyCounts() (sums copyCounts) {
	for _, source := range s.slots {
		sums.total, sums.acrossSites, source.copies = sums.total+source.copies.total, sums.acrossSites+source.copies.acrossSites, copyCounts{}
	}
	return sums
}

// countHeldShards returns the most shards that a member of the latest view holds, and the share of the replicas on stable members.
func (s *simulation) countHeldShards() (maxCount int, stableShare float64) {
	counts, replicaCount, stableCount := map[model.DeviceID]int{}, 0, 0
	for shard := range model.Shard(s.tuning.ShardCount) {
		for _, member := range s.latestView.GetGroup(shard).Members {
			counts[member.Device]++
			maxCount, replicaCount = max(maxCount, counts[member.Device]), replicaCount+1
			if member.IsStable() {
				stableCount++
			}
		}
	}
	return maxCount, float64(stableCount) / float64(replicaCount)
}

// runHistoryRepair commits about one job per shard, counts how often field churn copies them, and scales that to a full history.
// No device is declared stable. Half of the devices return in the first four periods, and none in the last two.
func runHistoryRepair(s *simulation) {
	s.useParallelLanes()
	s.link.siteCount, s.link.siteRoundTripTime, s.hasUnequalLifetimes = cmp.Or(s.options.SiteCount, backhaulSiteCount), s.link.roundTripTime, true
	s.formMesh(s.options.DeviceCount)
	loadDuration := time.Duration(float64(s.tuning.ShardCount) / s.options.JobRate * float64(time.Second))
	s.startLoad(loadProfile{rate: s.options.JobRate, minInputSize: 64, maxInputSize: 64}, loadDuration)
	s.runFor(loadDuration + clientWait)
	for _, returnProbability := range []float64{0.5, 0.5, 0.5, 0.5, 0, 0} {
		s.takeCopyCounts()
		s.startChurn(s.options.Duration, returnProbability)
		s.runFor(s.options.Duration)
		counts, historiesPerRecord := s.takeCopyCounts(), 1/float64(max(1, len(s.jobs)))
		maxCount, stableShare := s.countHeldShards()
		s.addNote("until %v, %.0f%% returning: %.3f copies of the history a minute, for 14 days %.1f Mbit/s per backhaul; %.1f%% of the replicas on stable members, at most %d shards on one",
			s.now.Round(time.Minute), 100*returnProbability, float64(counts.total)*historiesPerRecord/s.options.Duration.Minutes(),
			8*fullHistorySize*float64(counts.acrossSites)*historiesPerRecord/s.options.Duration.Seconds()/float64(s.link.siteCount)/1e6, 100*stableShare, maxCount)
	}
	s.finishScenario()
}

// runSiteCut cuts off one site under load and churn, and then 40% of the devices by whole sites.
func runSiteCut(s *simulation) {
	s.useBackhauls()
	s.formMesh(s.options.DeviceCount)
	duration := s.options.Duration
	for _, siteCount := range []int{1, max(1, s.link.siteCount*2/5)} {
		s.startLoad(s.getHeadlineLoad(), settlingTime+duration)
		s.startChurn(settlingTime+duration, 0.5)
		s.runFor(settlingTime)
		isCutOff := func(candidate *slot) bool { return candidate.site < siteCount }
		s.addNote("%d sites hold a majority of %d groups", siteCount, s.countMajorityGroups(isCutOff))
		startTime := s.now
		s.startPartition(s.selectSlots(isCutOff), false, duration)
		s.runFor(duration - time.Millisecond)
		s.addNote("%d shards blocked before the heal", s.countBlockedShards())
		s.runFor(time.Millisecond)
		s.awaitReadiness("the heal", 2*history.CommitTimeout)
		s.runFor(clientTimeout)
		s.noteLatency("in the first 5 s of the cut", startTime, startTime+settlingTime)
		s.noteLatency("in the rest of the cut", startTime+settlingTime, startTime+duration)
	}
	s.finishBackhaulScenario()
}

// countMajorityGroups returns the number of groups in which at least half of the members are in slots that match.
func (s *simulation) countMajorityGroups(matches func(*slot) bool) (groupCount int) {
	for shard := range model.Shard(s.tuning.ShardCount) {
		members, matchCount := s.latestView.GetGroup(shard).Members, 0
		for _, member := range members {
			if matches(s.devicesByID[member.Device][0].slot) {
				matchCount++
			}
		}
		if 2*matchCount >= len(members) {
			groupCount++
		}
	}
	return groupCount
}
