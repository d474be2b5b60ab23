package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// The late replies of the suspended members reach ballots that are still open, and count as a queue in the network.
func TestKnownBugSuspendedMembersCauseAConcurrencyLimit(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		if count := s.countCongestionRefusals(0); count > 0 {
			s.fail("set-up", "%d jobs are refused without suspensions; expected 0", count)
		}
	})
	requireNoFailure(t, func(s *simulation) {
		var violation error
		if count := s.countCongestionRefusals(3); count > 0 {
			violation = fmt.Errorf("%d jobs are refused with concurrency_limit or rate_limit on idle links; expected 0", count)
		}
		knownbug.Expect(t, violation)
	})
}

// countCongestionRefusals submits 800 small jobs of 1.5 s to seven members, of which suspendedCount stop for 2 s in every 3 s.
func (s *simulation) countCongestionRefusals(suspendedCount int) (refusalCount int) {
	const jobCount, jobInterval, runTime, suspensionInterval = 800, 50 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second
	s.link, s.groupSize, s.tuning.ShardCount = fieldLink, 7, 64
	s.executor = executorProfile{workerCounts: []int{16}, minRunTime: runTime, maxRunTime: runTime}
	s.formMesh(7)
	s.runFor(5 * time.Second)
	followers := slices.DeleteFunc(s.listDevices(), (*device).isLeader)
	submitters := removeDevices(s.listDevices(), followers[:3]...)
	for index := range jobCount {
		if index%int(suspensionInterval/jobInterval) == 0 {
			for _, d := range followers[:suspendedCount] {
				s.pauseProcess(d.process, 2*time.Second, false)
			}
		}
		job := s.createJob()
		s.sendRequest(submitters[index%len(submitters)].process, job, s.createPayload(job, sharedProgram, 64), clientWait, func(answer model.Answer) {
			if answer.RefusalReason == model.RefusalConcurrencyLimit || answer.RefusalReason == model.RefusalRateLimit {
				refusalCount++
			}
		})
		s.runFor(jobInterval)
	}
	s.runFor(2 * clientWait)
	return refusalCount
}
