package api

import (
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// durationClassMillis holds the lower bounds of the classes into which jobs fall by their total time.
var durationClassMillis = [...]int{0, 25, 100, 140, 160, 180, 220, 300, 500, 1000, 5000}

type durationClass struct {
	jobCount int
	seconds  [model.JobPhaseCount]float64
}

// phaseCollector sums the phases of jobs by duration class. The classes add up across devices,
// so those that hold the slowest 1% of a mesh's jobs show where that 1% has waited.
type phaseCollector struct {
	mutex   sync.Mutex
	classes [len(durationClassMillis)]durationClass
}

func (c *phaseCollector) addJob(times *model.PhaseTimes) {
	nextIndex, _ := slices.BinarySearch(durationClassMillis[:], int(times.ComputeTotal().Milliseconds())+1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	class := &c.classes[nextIndex-1]
	class.jobCount++
	for phase := range model.JobPhaseCount {
		class.seconds[phase] += times.GetTime(phase).Seconds()
	}
}

// Describe sends nothing, which makes the collector unchecked.
func (*phaseCollector) Describe(chan<- *prometheus.Desc) {}

func (c *phaseCollector) Collect(output chan<- prometheus.Metric) {
	c.mutex.Lock()
	classes := c.classes
	c.mutex.Unlock()
	jobs := prometheus.NewDesc("ceres_timed_jobs_total", "Submissions that started a job and received its outcome, by the lower bound of their duration.", []string{"from_ms"}, nil)
	seconds := prometheus.NewDesc("ceres_job_phase_seconds_total", "Time that those submissions spent in each phase.", []string{"from_ms", "phase"}, nil)
	for index, class := range classes {
		bound := strconv.Itoa(durationClassMillis[index])
		output <- prometheus.MustNewConstMetric(jobs, prometheus.CounterValue, float64(class.jobCount), bound)
		for phase := range model.JobPhaseCount {
			if class.seconds[phase] > 0 {
				output <- prometheus.MustNewConstMetric(seconds, prometheus.CounterValue, class.seconds[phase], bound, phase.String())
			}
		}
	}
}

// convertPhases omits the phases that took no time. times may be nil.
func convertPhases(times *model.PhaseTimes) (phases []client.Phase) {
	for phase := range model.JobPhaseCount {
		if times != nil && times[phase] > 0 {
			phases = append(phases, client.Phase{Name: phase.String(), Millis: float64(times[phase]) / 1000})
		}
	}
	return phases
}
