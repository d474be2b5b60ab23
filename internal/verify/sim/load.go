package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	clientWait = 10 * time.Second
	// clientTimeout is how long a client retries a job that it has not seen saved.
	clientTimeout = 20 * time.Second
	zipfExponent  = 0.5
)

// sharedProgram is the program of every job of an open-loop load.
var sharedProgram = model.BlobRef{Digest: model.Digest{1}, Size: 64 << 10}

// loadProfile describes an open-loop load with Zipf-distributed submitters.
type loadProfile struct {
	rate                       float64
	minInputSize, maxInputSize int
	// rivalProbability is the share of IDs that a second client submits through another device, with another input.
	rivalProbability float64
	// readerProbability is the share of clients that stop at "saved" and then only read.
	readerProbability float64
	retryDelay        time.Duration // mean, after a refusal
	maxAttemptCount   int           // of a job that is not saved; 0 retries until clientTimeout
	movesOnRefusal    bool          // the client repeats a refused request through another device
	program           model.BlobRef // the default is sharedProgram
	submitters        []*slot       // the default is the slots of the members
	onCommitted       func(*client, *model.Outcome)
}

// getMixedLoad returns a load that gives the checker races and saved jobs to judge.
func (s *simulation) getMixedLoad() loadProfile {
	return loadProfile{
		rate: s.options.JobRate, minInputSize: 64, maxInputSize: 1024,
		rivalProbability: 0.05, readerProbability: 0.2, retryDelay: time.Second,
	}
}

// client follows one submission to its outcome.
type client struct {
	simulation   *simulation
	job          *trackedJob
	payload      *model.Job
	slot         *slot
	profile      *loadProfile
	refusalCount int
	isReader     bool
	hasSaved     bool
	startTime    time.Duration
	// sampleIndex is the index in Statistics.samples, or -1 for a rival.
	sampleIndex int
}

// startLoad submits jobs for duration.
func (s *simulation) startLoad(profile loadProfile, duration time.Duration) {
	submitters := slices.Clone(s.slots)
	if profile.submitters != nil {
		submitters = slices.Clone(profile.submitters)
	}
	shuffleSlice(s.random, submitters)
	cumulativeWeights, totalWeight := make([]float64, len(submitters)), 0.0
	for rank := range submitters {
		totalWeight += math.Pow(float64(rank+1), -zipfExponent)
		cumulativeWeights[rank] = totalWeight
	}
	s.scheduleRepeatedly(profile.rate, duration, func() {
		rank, _ := slices.BinarySearch(cumulativeWeights, s.random.Float64()*totalWeight)
		job := s.createJob()
		first := s.createClient(&profile, job, submitters[rank])
		first.sampleIndex = len(s.statistics.samples)
		s.statistics.samples = append(s.statistics.samples, sample{
			startTime: s.now, latency: never, origin: first.slot,
			isIsolated: s.isCutOff(first.slot), isPhoto: profile.program == photoProgram, needsRelay: s.needsRelay(first.slot, job),
		})
		first.sendRequest()
		if s.random.drawChance(profile.rivalProbability) {
			s.createClient(&profile, job, drawChoice(s.random, s.slots...)).sendRequest()
		}
	})
}

func (s *simulation) createClient(profile *loadProfile, job *trackedJob, origin *slot) *client {
	inputSize := profile.minInputSize + s.random.IntN(profile.maxInputSize-profile.minInputSize+1)
	return &client{
		simulation: s, job: job, payload: s.createPayload(job, cmp.Or(profile.program, sharedProgram), inputSize), slot: origin, startTime: s.now,
		profile: profile, isReader: s.random.drawChance(profile.readerProbability), sampleIndex: -1,
	}
}

// selectProcess returns the process in the client's slot or, if that is no
// member, one on the same side of every partition.
func (c *client) selectProcess() *process {
	s := c.simulation
	isUsable := func(p *process) bool {
		return (p.attachment != nil || p.isMember() && isJoined(p)) && p.acceptsClients() && s.isConnected(c.slot, p.device.slot) && s.isConnected(p.device.slot, c.slot)
	}
	var local *process
	if c.slot.device != nil {
		local = c.slot.device.process
	}
	if local != nil && (s.isCutOff(c.slot) || isUsable(local)) {
		return local
	}
	if other := s.drawNearbyProcess(c.slot, isUsable); other != nil {
		return other
	}
	return local
}

func (c *client) sendRequest() {
	s := c.simulation
	switch p := c.selectProcess(); {
	case p == nil:
		c.handleAnswer(model.Answer{Cause: model.CauseNotMember})
	case c.hasSaved:
		s.sendRequest(p, c.job, nil, clientWait, c.handleAnswer)
	case c.payload.Spec.Program == goProgram && !p.hasUploadedProgram:
		p.uploadProgram(c.sendRequest)
	case c.isReader:
		s.sendRequest(p, c.job, c.payload, 0, c.handleAnswer)
	default:
		s.sendRequest(p, c.job, c.payload, clientWait, c.handleAnswer)
	}
}

func (c *client) handleAnswer(answer model.Answer) {
	s := c.simulation
	measured := &sample{}
	if c.sampleIndex >= 0 {
		measured = &s.statistics.samples[c.sampleIndex]
	}
	switch {
	case answer.State == model.StateCommitted:
		measured.latency, measured.phases = s.now-c.startTime, answer.Phases
		if c.profile.onCommitted != nil {
			c.profile.onCommitted(c, answer.Outcome)
		}
	case answer.State == model.StateSaved && !c.hasSaved:
		c.hasSaved = true
		c.sendRequest()
	case answer.State == model.StateUnavailable && answer.Cause == model.CauseNone:
		c.sendRequest() // The process has stopped, so the client moves to another at once.
	default:
		measured.isRefused, measured.refusalTime = true, s.now-c.startTime
		s.statistics.RefusalCounts[answer.Cause]++
		c.refusalCount++
		if c.profile.movesOnRefusal {
			c.slot = drawChoice(s.random, s.slots...)
		}
		switch age := s.now - c.startTime; {
		case c.hasSaved && age < 3*history.CommitTimeout:
			s.schedule(time.Second, c.sendRequest)
		case age < clientTimeout && c.refusalCount != c.profile.maxAttemptCount:
			s.schedule(s.random.drawDuration(c.profile.retryDelay/2, c.profile.retryDelay*3/2), c.sendRequest)
		}
	}
}

// startChurn kills 10% of the devices each minute and starts as many, for
// duration. A starting device has its old disk with returnProbability.
func (s *simulation) startChurn(duration time.Duration, returnProbability float64) {
	deviceCount := len(s.listDevices())
	var stopped []*device
	s.scheduleRepeatedly(fieldChurnRate*float64(deviceCount)/60, duration, func() {
		victim := s.drawChurnVictim()
		if victim == nil {
			return
		}
		// The stopped devices number at most a twentieth, so one is away for 30 s on average.
		switch index := s.random.IntN(len(stopped) + 1); {
		case index < len(stopped) && s.random.drawChance(returnProbability):
			s.startDevice(stopped[index])
			stopped = slices.Delete(stopped, index, index+1)
		case len(stopped) > deviceCount/20:
			s.startNewDevice(stopped[0].slot)
			stopped = stopped[1:]
		default:
			s.startNewDevice(s.addSlot())
		}
		s.watchRepair(victim)
		stopped = append(stopped, victim.device)
		s.crashDevice(victim.device)
	})
}
