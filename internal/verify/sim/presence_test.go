package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// sampledViewSize is large enough for polls to ask fewer members than a majority.
const sampledViewSize = 300

func TestJobsUnderChurnTakeTwoRoundTrips(t *testing.T) {
	t.Parallel()
	const duration, maxMedian = 20 * time.Second, 135 * time.Millisecond
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount = 256
		s.formMesh(sampledViewSize)
		s.startChurn(duration, 0.5)
		s.startLoad(loadProfile{rate: 600, minInputSize: 64, maxInputSize: 64}, duration)
		s.runFor(duration + clientWait)
		var latencies []time.Duration
		for _, measured := range s.statistics.samples {
			latencies = append(latencies, measured.latency)
		}
		slices.Sort(latencies)
		if median, tail := getQuantile(latencies, 0.5), getQuantile(latencies, 0.98); median > maxMedian || tail > headlineLatencyTarget {
			t.Errorf("p50 is %v and p98 is %v; expected at most %v and %v", median, tail, maxMedian, headlineLatencyTarget)
		}
	})
}

// Each half has a poller or its standby in some seeds, and one half has the whole group.
func TestHalfOfTheViewPassesNoSampledPoll(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(sampledViewSize)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		submitJob := func() model.Answer {
			job := s.createJob()
			return s.requestAnswer(group[0].process, job, s.createPayload(job, sharedProgram, 8), time.Second)
		}
		if submitJob().State != model.StateCommitted || s.countSampledPolls() == 0 {
			t.Error("the job before the cut did not commit by a sampled poll")
		}
		side := append(slices.Clone(group), removeDevices(s.listDevices(), group...)...)
		s.startPartition(s.selectDevices(side[:sampledViewSize/2]...), false, time.Hour)
		if answer := submitJob(); answer.State != model.StateUnavailable {
			t.Errorf("the job after the cut has state %v; expected StateUnavailable", answer.State)
		}
	})
}

// Every heartbeat then needs all survivors, so its quorum is late or missing.
func TestBareMajorityEvictsUnderLossAndDeviceMarks(t *testing.T) {
	t.Parallel()
	const deviceCount, survivorCount = 16, 9
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.tuning.MaxFlatViewSize = 4, 0
		s.formMesh(deviceCount)
		s.link.lossProbability = 0.15
		for _, d := range s.listDevices()[survivorCount:] {
			s.crashDevice(d)
		}
		s.startLoad(loadProfile{rate: 5, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, history.CommitTimeout)
		if !s.runUntil(history.CommitTimeout, func() bool { return s.latestView.PresentCount == survivorCount }) {
			s.fail("no-progress", "%d members are present; expected %d", s.latestView.PresentCount, survivorCount)
		}
	})
}

// The history checker allows a second after a cut, which is as long as a proposer renews its polls.
func TestRunThatOutlastsItsLastPollDoesNotCommitOnTheMinoritySide(t *testing.T) {
	t.Parallel()
	const runTime, maxCutDelay = 700 * time.Millisecond, 550 * time.Millisecond
	runOnSeedCount(t, 20, func(s *simulation) {
		s.executor.minRunTime, s.executor.maxRunTime = runTime, runTime
		s.options.DeviceCount = 24
		group := s.formSingleShardMesh(7)
		s.schedule(s.random.drawDuration(0, maxCutDelay), func() { s.startPartition(s.selectDevices(group...), false, time.Hour) })
		job := s.createJob()
		answer := s.requestAnswer(group[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		if answer.State == model.StateCommitted || !group[1].readRecord(job.key).IsDone() {
			t.Errorf("the job has state %v; expected an uncommitted Done on its group", answer.State)
		}
	})
}
