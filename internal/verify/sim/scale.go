package sim

import (
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/verify/history"
)

// scaleWarmUpTime lets a founded mesh elect a leader, detect its sites and reach the steady state of churn.
const scaleWarmUpTime = 15 * time.Second

// foundMesh starts a device in each slot, of which it adds some to have deviceCount. The first view lists them all, which omits the cold start.
func (s *simulation) foundMesh(deviceCount int) {
	s.applyOptions()
	for len(s.slots) < deviceCount {
		s.addSlot()
	}
	var members []*model.Member
	for _, target := range s.slots {
		d := s.createDevice(target, newImage())
		d.foundingIncarnation = model.Incarnation(s.random.Uint64() | 1)
		workerCount, speed := s.executor.getCapacity(d.slot)
		peer := model.Peer{Device: d.id, Key: d.key, Incarnation: d.foundingIncarnation, Address: d.address}
		members = append(members, &model.Member{Peer: peer, Site: s.getSiteLabel(target), Workers: workerCount, Speed: speed, Platform: s.executor.getPlatform(target), IsRemote: target.isRemote})
	}
	slices.SortFunc(members, func(a, b *model.Member) int { return a.Device.Compare(b.Device) })
	// The disks hold only the hash, by which the cache finds the view, so that no device decodes all members.
	s.foundingCheckpoint = placement.MakeFirstSnapshot(*members[0], s.groupSize)
	snapshot := *s.foundingCheckpoint
	snapshot.Members, snapshot.Parameters = members, s.tuning.GetViewParameters()
	snapshot.Parameters.PlacementLimits = placement.BuildView(&snapshot, 0).ChoosePlacementLimits(&model.ViewChange{}, s.tuning.MaxHeldShare, s.tuning.ShardCount)
	s.viewCache.BuildView(&snapshot, s.tuning.ShardCount)
	s.startStoppedDevices()
	s.distributeProgram()
}

// runJoinStorm gives the joiners the program, so that only the views delay the jobs.
func runJoinStorm(s *simulation) {
	newCount, duration := s.options.DeviceCount/2, s.options.Duration
	s.foundMesh(s.options.DeviceCount - newCount)
	s.startLoad(s.getHeadlineLoad(), 2*settlingTime+duration)
	s.runFor(2 * settlingTime)
	startTime := s.now
	for range newCount {
		s.startSlots([]*slot{s.addSlot()}, duration)
	}
	s.runMeasured(duration)
	s.awaitReadiness("the last start", history.CommitTimeout)
	s.noteLatency("before the storm", startTime-settlingTime, startTime)
	s.noteLatency("in the storm", startTime, startTime+duration)
	s.finishScenario()
}

// runCut compares the latency on the majority side with that before the cut.
func runCut(s *simulation) {
	s.foundMesh(s.options.DeviceCount)
	duration := s.options.Duration
	s.startChurn(2*settlingTime+duration, 0.5)
	s.startLoad(s.getHeadlineLoad(), 2*settlingTime+duration)
	s.runFor(2 * settlingTime)
	devices, startTime := s.listDevices(), s.now
	shuffleSlice(s.random, devices)
	s.startPartition(s.selectDevices(devices[:2*len(devices)/5]...), false, duration)
	s.runMeasured(duration - time.Millisecond)
	s.addNote("%d shards blocked before the heal", s.countBlockedShards())
	s.runFor(time.Millisecond)
	s.awaitReadiness("the heal", history.CommitTimeout)
	s.runFor(clientTimeout)
	s.noteLatency("before the cut", startTime-settlingTime, startTime)
	s.noteLatency("in the first 8 s of the cut", startTime, startTime+failoverTime)
	s.noteLatency("in the rest of the cut", startTime+failoverTime, startTime+duration)
	s.finishScenario()
}

// runScale measures what a device, the leader and a backhaul carry under field churn. It has backhauls only if Options.SiteCount is set.
func runScale(s *simulation) {
	if s.options.SiteCount > 0 {
		s.useBackhauls()
	} else {
		s.useParallelLanes()
	}
	s.foundMesh(s.options.DeviceCount)
	duration := s.options.Duration
	s.startChurn(scaleWarmUpTime+duration, 0.5)
	load := s.getMixedLoad()
	load.rivalProbability, load.readerProbability = 0, 0
	s.startLoad(load, scaleWarmUpTime+duration)
	s.runFor(scaleWarmUpTime)
	startTime := s.now
	s.measureDevices(func() {
		if s.options.SiteCount > 0 {
			s.measureBackhauls("steady churn", func() { s.runMeasured(duration) })
		} else {
			s.runMeasured(duration)
		}
	})
	s.runFor(clientWait)
	s.noteLatency("in the measured period", startTime, startTime+duration)
	if s.options.SiteCount > 0 {
		s.link.backhaul.bitsPerSecond = math.MaxInt64 // The verification reads every ID back at once.
	}
	s.finishScenario()
}
