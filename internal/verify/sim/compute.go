package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// runCompute is T20. Its run times are log-uniform, like those of "ceres bench".
func runCompute(s *simulation) {
	const warmUpTime = 10 * time.Second
	s.executor = executorProfile{workerCount: 1, minRunTime: 20 * time.Millisecond, maxRunTime: 200 * time.Millisecond, isLogUniform: true}
	s.formMesh(s.options.DeviceCount)
	s.startChurn(warmUpTime+s.options.Duration, 0.5)
	s.runFor(warmUpTime)
	load := s.getHeadlineLoad()
	noteStages := s.measureStages(&load)
	s.startLoad(load, s.options.Duration)
	s.runMeasured(s.options.Duration)
	s.finishScenario()
	noteStages()
}

// measureStages splits the latency of the jobs of load at the start and the end of their last execution.
func (s *simulation) measureStages(load *loadProfile) (noteStages func()) {
	type stages struct{ beforeRun, afterRun []time.Duration }
	var local, remote stages
	executionTimes := map[string]time.Duration{}
	s.onExecution = func(_ *process, job *model.Job) { executionTimes[job.ID] = s.now }
	load.onCommitted = func(c *client, outcome *model.Outcome) {
		measured, executionTime := &remote, executionTimes[c.payload.ID]
		if c.slot.device != nil && c.slot.device.id == outcome.Worker {
			measured = &local
		}
		measured.beforeRun = append(measured.beforeRun, executionTime-c.startTime)
		measured.afterRun = append(measured.afterRun, s.now-executionTime-time.Duration(outcome.CPUMillis)*time.Millisecond)
	}
	return func() {
		s.addNote("on the submitter, before the run: %s", formatPercentiles(local.beforeRun))
		s.addNote("on the submitter, after the run: %s", formatPercentiles(local.afterRun))
		s.addNote("on another worker, before the run: %s", formatPercentiles(remote.beforeRun))
		s.addNote("on another worker, after the run: %s", formatPercentiles(remote.afterRun))
	}
}
