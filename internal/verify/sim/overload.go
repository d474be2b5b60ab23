package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The clients of a storm are those of `ceres chaos retry-storm`.
const (
	stormFactor       = 5
	stormJobTimeout   = 4 * time.Second
	stormAttemptCount = 4
	stormRecoveryTime = 5 * time.Second
)

// sharedCores divides its cores equally between the runs in progress.
type sharedCores struct {
	simulation *simulation
	coreCount  float64
	// foreignThreadCount threads are in the host's run queue, but use other cores.
	foreignThreadCount int
	// progress is the CPU time that a run would have had by updatedAt if it had always been in progress.
	progress, updatedAt time.Duration
	runs                []sharedRun // by finishProgress
	generation          int
}

type sharedRun struct {
	finishProgress time.Duration
	finish         func()
}

func (c *sharedCores) getShare() float64 { return min(1, c.coreCount/float64(max(1, len(c.runs)))) }

// GetRunQueueLength counts only the runs on shared cores.
func (p *process) GetRunQueueLength() float64 {
	if cores := p.simulation.executor.sharedCores; cores != nil {
		return float64(len(cores.runs)+cores.foreignThreadCount) / cores.coreCount
	}
	return 0
}

func (c *sharedCores) updateProgress() {
	now := c.simulation.now
	c.progress, c.updatedAt = c.progress+time.Duration(float64(now-c.updatedAt)*c.getShare()), now
}

func (c *sharedCores) startRun(cpuTime time.Duration, finish func()) {
	c.updateProgress()
	added := sharedRun{c.progress + cpuTime, finish}
	index, _ := slices.BinarySearchFunc(c.runs, added, func(left, right sharedRun) int {
		return int((left.finishProgress - right.finishProgress).Microseconds())
	})
	c.runs = slices.Insert(c.runs, index, added)
	c.scheduleFinish()
}

func (c *sharedCores) scheduleFinish() {
	c.generation++
	if len(c.runs) == 0 {
		return
	}
	generation := c.generation
	c.simulation.schedule(time.Duration(float64(max(0, c.runs[0].finishProgress-c.progress))/c.getShare()), func() {
		if generation == c.generation {
			c.updateProgress()
			c.runs[0].finish()
			c.runs = c.runs[1:]
			c.scheduleFinish()
		}
	})
}

// stormPhase counts the jobs that started, and the outcomes that clients received, between start and end.
type stormPhase struct {
	start, end time.Duration
	// outcomeCounts has one entry for each slot.
	outcomeCounts []int
	latencies     []time.Duration // never for a miss
}

func (p *stormPhase) recordOutcome(now time.Duration, origin *slot) {
	if now >= p.start && now < p.end {
		p.outcomeCounts[origin.index]++
	}
}

// getMinDeviceShare returns the rate of the least served device, relative to the mean.
func (p *stormPhase) getMinDeviceShare() float64 {
	return float64(slices.Min(p.outcomeCounts)*len(p.outcomeCounts)) / float64(max(1, p.countOutcomes()))
}

func (p *stormPhase) countOutcomes() (total int) {
	for _, count := range p.outcomeCounts {
		total += count
	}
	return total
}

// runStormPhase offers rate for duration through random devices, and measures from skippedTime on.
// A client retries a refusal at once through another device, and disconnects after stormJobTimeout.
func (s *simulation) runStormPhase(rate float64, skippedTime, duration time.Duration) *stormPhase {
	phase := &stormPhase{start: s.now + skippedTime, end: s.now + duration, outcomeCounts: make([]int, len(s.slots))}
	s.scheduleRepeatedly(rate, duration, func() {
		job, startTime, latencyIndex := s.createJob(), s.now, len(phase.latencies)
		if startTime >= phase.start {
			phase.latencies = append(phase.latencies, never)
		}
		payload := s.createPayload(job, sharedProgram, 64)
		var disconnect func()
		var submit func(attemptCount int)
		submit = func(attemptCount int) {
			origin := drawChoice(s.random, s.slots...)
			disconnect = s.sendRequest(origin.device.process, job, payload, (startTime+stormJobTimeout-s.now)*9/10, func(answer model.Answer) {
				switch {
				case s.now-startTime >= stormJobTimeout:
				case answer.State == model.StateSaved:
					submit(attemptCount)
				case answer.State == model.StateCommitted:
					if startTime >= phase.start {
						phase.latencies[latencyIndex] = s.now - startTime
					}
					phase.recordOutcome(s.now, origin)
				case attemptCount < stormAttemptCount:
					submit(attemptCount + 1)
				}
			})
		}
		submit(1)
		s.schedule(stormJobTimeout, func() { disconnect() })
	})
	s.runFor(duration)
	return phase
}

// stormResult holds the figures of T7.
type stormResult struct {
	// goodput is the share of the capacity that reached clients in time.
	goodput        float64
	minDeviceShare float64
	before, after  *stormPhase
}

// runStorm offers a fifth of the job rate, which is the capacity, then stormFactor times it, and then a fifth again.
func (s *simulation) runStorm() stormResult {
	s.history.HasFaults = false
	s.formMesh(s.options.DeviceCount)
	capacity, duration := s.options.JobRate, s.options.Duration
	before := s.runStormPhase(capacity/5, duration/3, duration)
	storm := s.runStormPhase(stormFactor*capacity, duration/3, duration)
	after := s.runStormPhase(capacity/5, stormRecoveryTime, stormRecoveryTime+duration/3)
	s.finishScenario()
	total := float64(storm.countOutcomes())
	result := stormResult{
		goodput:        total / (capacity * (storm.end - storm.start).Seconds()),
		minDeviceShare: storm.getMinDeviceShare(),
		before:         before, after: after,
	}
	s.addNote("storm: %.1f%% of the capacity reached clients within %v; the least served device got %.0f%% of the mean of %.0f outcomes",
		100*result.goodput, stormJobTimeout, 100*result.minDeviceShare, total/float64(len(s.slots)))
	s.addNote("latency before the storm: %s", formatPercentiles(before.latencies))
	s.addNote("latency from %v after the storm: %s", stormRecoveryTime, formatPercentiles(after.latencies))
	return result
}

func runSharedCores(s *simulation) {
	s.shareCores()
	s.runStorm()
}

func (s *simulation) shareCores() {
	const cpuTime = 100 * time.Millisecond
	s.executor.workerCount, s.executor.minRunTime, s.executor.maxRunTime = 1, cpuTime*9/10, cpuTime*11/10
	s.executor.sharedCores = &sharedCores{simulation: s, coreCount: s.options.JobRate * cpuTime.Seconds()}
}

func runUnequalWorkers(s *simulation) {
	s.setUnequalWorkers()
	s.runStorm()
}

// setUnequalWorkers chooses the run time at which the capacity equals the job rate.
func (s *simulation) setUnequalWorkers() {
	e := &s.executor
	e.workerCount, e.speeds = 1, []uint32{model.ReferenceSpeed, model.ReferenceSpeed, model.ReferenceSpeed / 3, 0}
	totalSpeed := 0.0
	for index := range s.options.DeviceCount {
		totalSpeed += float64(e.speeds[index%len(e.speeds)]) / model.ReferenceSpeed
	}
	runTime := time.Duration(totalSpeed / s.options.JobRate * float64(time.Second))
	e.minRunTime, e.maxRunTime = runTime*9/10, runTime*11/10
}
