package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// runBurst defeats every estimate of run times. Each job that is saved must still commit in time (P4).
func runBurst(s *simulation) {
	const burstWork = 10 * time.Minute // per worker, at model.MaxCPUTime per job
	s.formMesh(s.options.DeviceCount)
	load := s.getMixedLoad()
	s.startLoad(load, s.options.Duration)
	s.runFor(s.options.Duration + 5*time.Second)

	timeLimit := model.ComputeCPUTimeLimit(model.MaxCPUTime, model.ReferenceSpeed)
	s.executor.minRunTime, s.executor.maxRunTime = timeLimit, timeLimit
	jobCount := s.options.DeviceCount * s.executor.workerCount * int(burstWork/model.MaxCPUTime)
	load.rate, load.readerProbability = float64(jobCount)/s.options.Duration.Seconds(), 0.5
	s.startLoad(load, s.options.Duration)
	s.runFor(s.options.Duration + 2*history.CommitTimeout)
	s.executor.minRunTime, s.executor.maxRunTime = 0, time.Millisecond
	s.finishScenario()
}
