package bench

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	mebibyte        = 1 << 20
	maxMissExamples = 20
)

// Second is one entry of the timeline. Latency covers the jobs sent in that second.
type Second struct {
	Index int `json:"second"`
	load.Latency
	OutcomeCount int `json:"outcomes"` // received in that second
}

// PhotoReport holds the times of the photos until they were saved, and until their outcome.
type PhotoReport struct {
	Saved   load.Latency `json:"saved"`
	Outcome load.Latency `json:"outcome"`
}

func buildPhotoReport(photos load.Samples, timeout time.Duration) *PhotoReport {
	if len(photos) == 0 {
		return nil
	}
	report := &PhotoReport{Outcome: photos.Summarize(timeout)}
	for index := range photos {
		photos[index].End = cmp.Or(photos[index].SavedAt, photos[index].End)
	}
	report.Saved = photos.Summarize(timeout)
	return report
}

// Report holds the figures of the measurement, without the warm-up. Its verdict and
// ExecutionsPerJob cover the whole run.
type Report struct {
	NodeCount       int     `json:"nodes"`
	DurationSeconds float64 `json:"duration_s"`
	// JobsPerSecond counts the outcomes received during the measurement.
	JobsPerSecond float64 `json:"jobs_per_s"`
	load.Latency
	RefusedCount   int `json:"refused"`
	TimedOutCount  int `json:"timed_out"`
	NotSentCount   int `json:"not_sent"`
	ViolationCount int `json:"violations"`
	KillCount      int `json:"churn_kills"`
	// Attached covers the jobs that were first sent to an attached device, if there are any.
	Attached *load.Latency `json:"attached,omitempty"`
	// MissExamples describes the first misses, photos included.
	MissExamples []string `json:"miss_examples,omitempty"`

	// Phases holds the mean time per phase of all jobs, and SlowestPhases that of the slowest 1%.
	Phases        []client.Phase `json:"phases"`
	SlowestPhases []client.Phase `json:"slowest_phases"`
	Profile       Profile        `json:"profile"`

	ExecutionsPerJob        float64               `json:"executions_per_job"`
	CPUMillisPerJob         float64               `json:"cpu_ms_per_job"` // nodes and executors
	ExecutorCPUMillisPerJob float64               `json:"executor_cpu_ms_per_job"`
	DriverCPUMillisPerJob   float64               `json:"driver_cpu_ms_per_job"`
	DatagramsPerJob         float64               `json:"datagrams_per_job"`
	CountersPerJob          map[string]float64    `json:"counters_per_job"`
	MeanNodeRSSMiB          float64               `json:"mean_node_rss_mib"`
	MaxNodeRSSMiB           float64               `json:"max_node_rss_mib"`
	MeanExecutorRSSMiB      float64               `json:"mean_executor_rss_mib"` // per node
	ReadySeconds            float64               `json:"all_ready_s"`
	Backhaul                *harness.BackhaulLoad `json:"backhaul,omitempty"`
	SameSiteShare           *float64              `json:"same_site_share,omitempty"`

	PeakNodeRSSMiB float64 `json:"peak_node_rss_mib"`
	Backlog        []int   `json:"backlog,omitempty"`
	// The other latencies and the counts of misses leave the photos out.
	Photos *PhotoReport      `json:"photos,omitempty"`
	Burst  *load.BurstReport `json:"burst,omitempty"`
	Fault  *FaultReport      `json:"fault,omitempty"`

	Verdict  load.Verdict `json:"verdict"`
	Timeline []Second     `json:"timeline"`
}

// BuildReport checks the recording and computes its figures. clockUncertainty is the
// largest offset between the clocks of the machines that it was merged from.
func (r *Recording) BuildReport(clockUncertainty time.Duration) *Report {
	judged := r.History
	judged.HasFaults = judged.HasFaults || r.IsShare
	start, end := r.Warmup, r.Warmup+r.Duration
	photos := r.selectMeasuredSamples().Filter(func(sample *load.Sample) bool { return sample.IsPhoto })
	samples := r.selectMeasuredSamples().Filter(func(sample *load.Sample) bool { return !sample.IsPhoto })
	report := &Report{
		Photos:          buildPhotoReport(photos, r.Timeout),
		Fault:           r.buildFaultReport(samples),
		Backlog:         r.Backlog,
		MissExamples:    describeMisses(r.selectMeasuredSamples(), start),
		NodeCount:       r.NodeCount,
		DurationSeconds: r.Duration.Seconds(),
		JobsPerSecond:   float64(r.Samples.CountOutcomes(start, end)) / r.Duration.Seconds(),
		Latency:         samples.Summarize(r.Timeout),
		Phases:          samples.ComputeMeanPhases(1),
		SlowestPhases:   samples.ComputeMeanPhases(0.01),
		Profile:         r.buildProfile(samples),
		KillCount:       r.KillCount,
		ReadySeconds:    r.ReadyTime.Seconds(),
		Verdict: load.Verdict{
			History: history.Check(&judged, history.Options{MaxGroupSize: r.GroupSize, ClockUncertainty: clockUncertainty}),
			Defects: r.Defects, ReadBack: r.ReadBack,
		},
	}
	report.ViolationCount, report.ExecutionsPerJob = report.Verdict.CountViolations(), report.Verdict.History.ExecutionsPerJob
	for _, sample := range samples {
		switch sample.Result {
		case load.ResultRefused, load.ResultCommittedAfterRefusal:
			report.RefusedCount++
		case load.ResultTimedOut:
			report.TimedOutCount++
		case load.ResultNotSent:
			report.NotSentCount++
		}
	}
	for index, second := range samples.SplitBySecond(start, end) {
		report.Timeline = append(report.Timeline, Second{Index: index, Latency: second.Summarize(r.Timeout)})
	}
	for _, sample := range r.Samples {
		if sample.HasOutcome() && sample.End >= start && sample.End < end {
			report.Timeline[(sample.End-start)/time.Second].OutcomeCount++
		}
	}
	if attached := samples.Filter(func(sample *load.Sample) bool { return sample.IsOnAttached }); len(attached) > 0 {
		report.Attached = new(attached.Summarize(r.Timeout))
	}
	if r.Burst.Rate > 0 {
		report.Burst = samples.SummarizeBurst(r.Burst, r.Timeout)
	}
	r.addUsageFigures(report)
	return report
}

// describeMisses returns a line for each of the first maxMissExamples jobs without an outcome.
func describeMisses(samples load.Samples, measurementStart time.Duration) (lines []string) {
	for _, sample := range samples {
		if sample.LastError != "" && len(lines) < maxMissExamples {
			lines = append(lines, fmt.Sprintf("node %d, %.1f to %.1f s: %s", sample.Node, (sample.Start-measurementStart).Seconds(), (sample.End-measurementStart).Seconds(), sample.LastError))
		}
	}
	return lines
}

// divide returns 0 for a denominator of 0, because JSON has no NaN.
func divide(numerator float64, denominator int) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / float64(denominator)
}

func (r *Recording) addUsageFigures(report *Report) {
	getMillisPerJob := func(total time.Duration) float64 { return divide(total.Seconds()*1000, r.UsageJobCount) }
	report.CPUMillisPerJob = getMillisPerJob(r.Usage.NodeCPUTime + r.Usage.ExecutorCPUTime)
	report.ExecutorCPUMillisPerJob = getMillisPerJob(r.Usage.ExecutorCPUTime)
	report.DriverCPUMillisPerJob = getMillisPerJob(r.DriverCPUTime)
	report.CountersPerJob = map[string]float64{}
	for name, total := range r.Usage.Counters {
		report.CountersPerJob[name] = divide(total, r.UsageJobCount)
	}
	report.DatagramsPerJob = report.CountersPerJob[harness.CounterDatagramsSent]
	report.MeanNodeRSSMiB = divide(float64(r.Usage.NodeRSS)/mebibyte, r.Usage.ProcessCount)
	report.MeanExecutorRSSMiB = divide(float64(r.Usage.ExecutorRSS)/mebibyte, r.Usage.ProcessCount)
	report.PeakNodeRSSMiB = float64(r.Usage.PeakNodeRSS) / mebibyte
	report.MaxNodeRSSMiB = float64(r.Usage.MaxNodeRSS) / mebibyte
	report.Backhaul = r.Backhaul
	if r.SitedJobCount > 0 {
		report.SameSiteShare = new(divide(float64(r.SameSiteJobCount), r.SitedJobCount))
	}
}

func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d nodes, %g s: %.1f jobs/s\n", r.NodeCount, r.DurationSeconds, r.JobsPerSecond)
	fmt.Fprintf(&text, "latency    p50 %.1f ms, p90 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms (a miss counts as the timeout)\n",
		r.P50Millis, r.P90Millis, r.P99Millis, r.P999Millis, r.MaxMillis)
	fmt.Fprintf(&text, "mean job   %s\nslowest 1%% %s\n", client.FormatPhases(r.Phases), client.FormatPhases(r.SlowestPhases))
	fmt.Fprintf(&text, "missed     %d of %d: %d refused, %d timed out, %d not sent\n", r.MissedCount, r.JobCount, r.RefusedCount, r.TimedOutCount, r.NotSentCount)
	if a := r.Attached; a != nil {
		fmt.Fprintf(&text, "attached   %d of the jobs, %d missed; p50 %.1f ms, p99 %.1f ms\n", a.JobCount, a.MissedCount, a.P50Millis, a.P99Millis)
	}
	if r.Fault != nil {
		fmt.Fprintf(&text, "fault      %v\n", r.Fault)
	}
	if r.Burst != nil {
		fmt.Fprintf(&text, "burst      %v\n", r.Burst)
	}
	if photos := r.Photos; photos != nil {
		fmt.Fprintf(&text, "photos     %d, %d missed; saved p50 %.0f ms, p99 %.0f ms, max %.0f ms; outcome p50 %.0f ms, p99 %.0f ms\n", photos.Outcome.JobCount, photos.Outcome.MissedCount,
			photos.Saved.P50Millis, photos.Saved.P99Millis, photos.Saved.MaxMillis, photos.Outcome.P50Millis, photos.Outcome.P99Millis)
	}
	fmt.Fprintf(&text, "per job    %.3f executions, %.1f datagrams, %.1f KB sent\n", r.ExecutionsPerJob, r.DatagramsPerJob, r.CountersPerJob[harness.CounterBytesSent]/1000)
	if r.MaxNodeRSSMiB > 0 {
		fmt.Fprintf(&text, "CPU/job    %.2f ms in the mesh, %.2f ms of that in executors; %.2f ms in the driver\n",
			r.CPUMillisPerJob, r.ExecutorCPUMillisPerJob, r.DriverCPUMillisPerJob)
		fmt.Fprintf(&text, "RSS        node mean %.1f MiB, max %.1f MiB, peak %.1f MiB; executors %.1f MiB per node\n", r.MeanNodeRSSMiB, r.MaxNodeRSSMiB, r.PeakNodeRSSMiB, r.MeanExecutorRSSMiB)
	}
	if r.ReadySeconds > 0 {
		fmt.Fprintf(&text, "cluster    all ready after %.1f s; churn killed %d nodes\n", r.ReadySeconds, r.KillCount)
	}
	if r.Backhaul != nil {
		fmt.Fprintf(&text, "backhaul   %.2f Mbit/s per site, %.1f%% of datagrams dropped\n", r.Backhaul.MegabitsPerSecond, r.Backhaul.DropPercent)
	}
	if r.SameSiteShare != nil {
		fmt.Fprintf(&text, "sites      %.1f%% of jobs ran at the submitter's site\n", 100**r.SameSiteShare)
	}
	return text.String() + "\n" + r.Profile.String() + "\n" + r.Verdict.String()
}
