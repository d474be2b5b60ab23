package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// measureListing returns the simulated time of one listing, and fails the run unless that is complete.
func (s *simulation) measureListing(pageSize int) (elapsed time.Duration) {
	startTime := s.now
	l := &listing{simulation: s, filter: model.ListFilter{IncludesOutputs: true}, pageSize: pageSize, hasFailover: true, onEnd: func(isComplete bool) {
		elapsed = s.now - startTime
		if !isComplete {
			s.fail("no-progress", "the listing is incomplete")
		}
	}}
	l.requestPage(model.JobKey{}, true)
	if !s.runUntil(10*time.Minute, func() bool { return elapsed > 0 }) {
		s.fail("no-progress", "the listing did not end")
	}
	return elapsed
}

func TestListingCompletesUnderLoadAndChurn(t *testing.T) {
	scenario := Scenario{JobRate: 20, run: func(s *simulation) {
		s.tuning.ShardCount, s.tuning.RepairKeyCount = 8, 16
		s.formMesh(30)
		s.startChurn(2*time.Minute, 0.5)
		s.startLoad(s.getMixedLoad(), time.Minute)
		for _, pageSize := range []int{1, 4 << 10, 100 << 10, 2 << 20} {
			s.runFor(5 * time.Second)
			s.measureListing(pageSize)
		}
		s.finishScenario()
	}}
	runScenarioOnSeeds(t, &scenario, Options{Seed: 1, IsEncoding: true}, 1)
}

// A listing advances at the pace of a majority, and a slower member's repair shares its queue.
func TestListingsKeepASlowMembersQueueShort(t *testing.T) {
	t.Parallel()
	const listingCount, maxBacklog = 8, 2 * time.Second
	requireNoFailure(t, func(s *simulation) {
		s.formMesh(20)
		s.startLoad(loadProfile{rate: 500, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, 10*time.Second)
		s.runFor(12 * time.Second)
		slow := s.drawProcess(isAnyProcess).device.slot
		slow.egressSlowdown = 10
		completeCount := 0
		for range listingCount {
			l := &listing{simulation: s, filter: model.ListFilter{IncludesOutputs: true}, pageSize: 2 << 20}
			l.onEnd = func(isComplete bool) {
				if isComplete {
					completeCount++
				}
				l.requestPage(model.JobKey{}, true)
			}
			l.requestPage(model.JobKey{}, true)
		}
		var backlog time.Duration
		for range 100 {
			s.runFor(100 * time.Millisecond)
			backlog = max(backlog, slow.bulkFreeTime-s.now)
		}
		if backlog > maxBacklog || completeCount < listingCount {
			t.Errorf("%d listings completed with a backlog of %v; expected at least %d and at most %v", completeCount, backlog, listingCount, maxBacklog)
		}
	})
}

// BenchmarkListing reports the simulated time to list 4,096 shards over field links.
func BenchmarkListing(b *testing.B) {
	for _, deviceCount := range []int{5, 1000} {
		b.Run(fmt.Sprint(deviceCount, "-devices"), func(b *testing.B) {
			scenario := Scenario{JobRate: 50, run: func(s *simulation) {
				s.formMesh(deviceCount)
				for _, jobCount := range []int{0, 1000, 10_000} {
					s.startLoad(s.getMixedLoad(), time.Duration(jobCount-len(s.jobs))*time.Second/50)
					s.runFor(time.Duration(jobCount-len(s.jobs))*time.Second/50 + 5*time.Second)
					var total time.Duration
					for range 5 {
						total += s.measureListing(2 << 20)
					}
					b.ReportMetric(total.Seconds()/5, fmt.Sprintf("simulated-s/%d-jobs", jobCount))
				}
			}}
			if failure := scenario.simulate(Options{Seed: 1}).Failure; failure != nil {
				b.Fatal(failure)
			}
		})
	}
}
