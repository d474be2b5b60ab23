package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	// reconnectDelay separates a client's attempts from the third on, so that it does
	// not spin while all nodes are down.
	reconnectDelay = 50 * time.Millisecond
	pollDelay      = 250 * time.Millisecond
	followUpDelay  = time.Second
	// photoTimeoutExtension is added to a photo's timeouts, for its upload.
	photoTimeoutExtension = 30 * time.Second
	// maxRaceStagger spreads racing requests over the phases of one commit.
	maxRaceStagger = 150 * time.Millisecond
)

// Mix gives the shares of the clients that do more than submit and wait.
type Mix struct {
	// ReadOnlyShare submit once without waiting and then only read, through other
	// nodes, so that no retry can hide a lost job.
	ReadOnlyShare float64
	// RaceShare submit three different inputs under one ID through different nodes.
	RaceShare float64
	// DuplicateShare submit one job through two nodes while a third reads it, and
	// resubmit and read it after the commit.
	DuplicateShare float64
	// ReaderShare read the outcome again through another node once they have it.
	ReaderShare float64
}

// AdversarialMix exercises every promise.
var AdversarialMix = Mix{ReadOnlyShare: 0.3, RaceShare: 0.15, DuplicateShare: 0.15}

// session is one client's work on one job ID.
type session struct {
	*Load
	id       string
	deadline time.Duration
	// isSaved and isCommitted record what any answer about the ID has shown.
	isSaved, isCommitted atomic.Bool
	// savedAt is the time of the first such answer, or 0.
	savedAt atomic.Int64
	isPhoto bool
}

func (l *Load) runJob(ctx context.Context, sendTime time.Duration) Result {
	sample := Sample{Start: sendTime, End: sendTime, Node: -1, Result: ResultNotSent}
	if endpoints := l.driver.Endpoints.List(); len(endpoints) > 0 {
		if l.config.SubmitterCount > 0 {
			endpoints = endpoints[:min(l.config.SubmitterCount, len(endpoints))]
		}
		endpoint := endpoints[l.config.Machine.drawSubmitter(len(endpoints), l.config.ZipfExponent)]
		s := session{Load: l, id: l.driver.Recorder.GenerateJobID(), deadline: sendTime + l.config.Timeout}
		sample = s.runClient(ctx, endpoint)
		sample.Start, sample.Node, sample.IsPhoto, sample.SavedAt = sendTime, endpoint.NodeIndex, s.isPhoto, time.Duration(s.savedAt.Load())
		if l.config.FollowsUp {
			s.followUp(ctx)
		}
	}
	l.addSample(sample)
	return sample.Result
}

func (s *session) runClient(ctx context.Context, endpoint *harness.Endpoint) Sample {
	mix, job := &s.config.Mix, s.generateJob()
	s.isPhoto = job.isPhoto
	if s.isPhoto {
		s.deadline += photoTimeoutExtension
	}
	var rivals sync.WaitGroup
	defer rivals.Wait()
	startRival := func(action func(*harness.Endpoint)) {
		rivals.Go(func() {
			// The cube makes nearly simultaneous requests the most frequent.
			fraction := rand.Float64()
			time.Sleep(time.Duration(fraction * fraction * fraction * float64(maxRaceStagger)))
			if other := s.driver.PickEndpoint(endpoint); other != nil {
				action(other)
			}
		})
	}
	switch draw := rand.Float64(); {
	case draw < mix.ReadOnlyShare:
		sample := s.submitOnce(ctx, endpoint, job)
		sample.IsReadOnly = true
		return sample
	case draw < mix.ReadOnlyShare+mix.RaceShare:
		for range 2 {
			startRival(func(other *harness.Endpoint) { s.awaitCommit(ctx, other, s.generateJob()) })
		}
	case draw < mix.ReadOnlyShare+mix.RaceShare+mix.DuplicateShare:
		startRival(func(other *harness.Endpoint) { s.awaitCommit(ctx, other, job) })
		startRival(func(other *harness.Endpoint) { s.sendRequest(ctx, other, nil, false) })
		defer startRival(func(other *harness.Endpoint) { s.sendRequest(ctx, other, job, false) })
		defer startRival(func(other *harness.Endpoint) { s.sendRequest(ctx, other, nil, false) })
	}
	sample := s.awaitCommit(ctx, endpoint, job)
	if sample.HasOutcome() && rand.Float64() < mix.ReaderShare {
		s.awaitCommit(ctx, s.driver.PickEndpoint(endpoint), nil)
	}
	return sample
}

func (s *session) generateJob() *Job { return s.driver.Generator.GenerateJob(&s.config.Workload) }

// sendRequest submits job, or reads if job is nil. A waiting request asks the node
// to answer a little before the client would give up on it.
func (s *session) sendRequest(ctx context.Context, endpoint *harness.Endpoint, job *Job, shouldWait bool) Reply {
	timeout := s.config.AttemptTimeout
	if job != nil && job.isPhoto {
		timeout, shouldWait = timeout+photoTimeoutExtension, false
	}
	timeout = min(timeout, s.deadline-s.driver.Recorder.Now())
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var wait time.Duration
	if shouldWait {
		wait = max(timeout*9/10, 0).Truncate(time.Millisecond)
	}
	var reply Reply
	if job == nil {
		reply = s.driver.Recorder.Read(ctx, endpoint, s.id, wait)
	} else {
		reply = s.driver.Recorder.Submit(ctx, endpoint, s.id, job, wait)
	}
	if reply.Status >= history.StatusSaved && !s.isSaved.Swap(true) {
		s.savedAt.Store(int64(s.driver.Recorder.Now()))
	}
	s.isCommitted.CompareAndSwap(false, reply.Status == history.StatusCommitted)
	return reply
}

// followUp keeps reading a saved job after its client has given up, until the load
// stops, so that the history shows when it committed.
func (s *session) followUp(ctx context.Context) {
	for s.isSaved.Load() && !s.isCommitted.Load() && s.shouldSend(ctx, s.driver.Recorder.Now()) {
		s.deadline = s.driver.Recorder.Now() + s.config.AttemptTimeout
		if endpoint := s.driver.PickEndpoint(nil); endpoint != nil {
			s.sendRequest(ctx, endpoint, nil, false)
		}
		time.Sleep(followUpDelay)
	}
}

func (s *session) submitOnce(ctx context.Context, endpoint *harness.Endpoint, job *Job) Sample {
	reply := s.sendRequest(ctx, endpoint, job, false)
	switch {
	case reply.Status == history.StatusSaved:
		return s.awaitCommit(ctx, s.driver.PickEndpoint(endpoint), nil)
	case reply.Status == history.StatusCommitted:
		return s.finishSample(ResultCommitted, &reply)
	case reply.IsRefusal():
		return s.finishSample(ResultRefused, &reply)
	}
	return s.finishSample(ResultAbandoned, &reply)
}

// awaitCommit repeats the submission of job, or the read if job is nil, until the
// ID is committed or the deadline passes. After a failure it moves to another node.
func (s *session) awaitCommit(ctx context.Context, endpoint *harness.Endpoint, job *Job) Sample {
	refusalCount := 0
	var reply Reply
	for attempt := 0; ctx.Err() == nil && s.driver.Recorder.Now() < s.deadline; attempt++ {
		reply = Reply{}
		if endpoint != nil {
			reply = s.sendRequest(ctx, endpoint, job, true)
		}
		switch {
		case reply.Status == history.StatusCommitted && refusalCount > 0:
			return s.finishSample(ResultCommittedAfterRefusal, &reply)
		case reply.Status == history.StatusCommitted:
			return s.finishSample(ResultCommitted, &reply)
		case reply.Status == history.StatusSaved && (reply.IsMismatch || job != nil && job.isPhoto):
			job = nil
			continue
		case reply.IsRefusal():
			refusalCount++
			if refusalCount > s.config.RefusalRetryCount {
				return s.finishSample(ResultRefused, &reply)
			}
			time.Sleep(s.config.RefusalRetryDelay)
		case attempt > 0:
			time.Sleep(reconnectDelay)
		}
		endpoint = s.driver.PickEndpoint(endpoint)
	}
	return s.finishSample(ResultTimedOut, &reply)
}

func (s *session) finishSample(result Result, reply *Reply) Sample {
	sample := Sample{End: s.driver.Recorder.Now(), Result: result}
	if reply.Status == history.StatusCommitted {
		sample.Worker, sample.AnsweringNode, sample.Phases = reply.Job.Outcome.Worker, reply.Node, parsePhases(reply.Job.Phases)
	} else if reply.Err != nil {
		sample.LastError = reply.Err.Error()
	}
	return sample
}

// AwaitCommit submits job under id, first through endpoint, until the ID is committed
// or timeout elapses. If job is nil it only reads. It retries refusals.
func (d *Driver) AwaitCommit(ctx context.Context, endpoint *harness.Endpoint, id string, job *Job, timeout time.Duration) Sample {
	start := d.Recorder.Now()
	s := session{Load: &Load{driver: d, config: MakePersistentConfig(timeout)}, id: id, deadline: start + timeout}
	sample := s.awaitCommit(ctx, endpoint, job)
	sample.Start = start
	return sample
}

// MakePersistentConfig returns the settings of clients that retry every failure
// through another node until timeout.
func MakePersistentConfig(timeout time.Duration) Config {
	return Config{Timeout: timeout, AttemptTimeout: 5 * time.Second, RefusalRetryCount: int(timeout / pollDelay), RefusalRetryDelay: pollDelay}
}
