package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	// readBackSampleSize is how many committed jobs are read again, unless Config.ReadsAllBack.
	readBackSampleSize = 2000
	// usageLeadTime puts the first usage sample inside the warm-up, where it disturbs no figure.
	usageLeadTime = time.Second
	// backlogInterval separates the samples of the backlog, which only long runs have.
	backlogInterval = 2 * time.Minute
)

// Config describes a benchmark.
type Config struct {
	// Endpoints, if set, is the mesh to load. Otherwise Cluster is started.
	Endpoints *harness.EndpointSet
	Cluster   harness.Config
	Churn     harness.Churn
	// Fault is injected FaultTime after the warm-up.
	Fault         Fault
	FaultTime     time.Duration
	PauseDuration time.Duration

	Load             load.Config
	Warmup, Duration time.Duration
	ReadsAllBack     bool
	UsesStream       bool

	// StartTime, if set, is when the warm-up begins, on every machine of a run.
	StartTime time.Time
	// Linger keeps the nodes up for this long after the load, while other machines read back.
	Linger time.Duration
	// RecordingPath, if set, receives the run's recording.
	RecordingPath string
	// Progress receives one line per phase.
	Progress io.Writer
}

// Run executes the benchmark. It returns a report if the load ran, and an error if
// it did not or an answer was wrong.
func Run(ctx context.Context, config *Config) (*Report, error) {
	if !config.StartTime.IsZero() && time.Now().After(config.StartTime) {
		return nil, fmt.Errorf("the start time %v has passed", config.StartTime.Format(time.RFC3339))
	}
	r := &runner{config: config, endpoints: config.Endpoints}
	if r.endpoints != nil {
		return r.measure(ctx)
	}
	launchTime := time.Now()
	fmt.Fprintf(config.Progress, "starting %d nodes\n", config.Cluster.NodeCount)
	cluster, err := harness.Start(ctx, config.Cluster)
	if err != nil {
		return nil, err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, cluster.Close(err)
	}
	cluster.ShuffleEndpoints()
	r.cluster, r.endpoints, r.recording.ReadyTime = cluster, cluster.GetEndpoints(), time.Since(launchTime)
	fmt.Fprintf(config.Progress, "all ready after %.1f s\n", r.recording.ReadyTime.Seconds())
	report, err := r.measure(ctx)
	if err == nil {
		err = cluster.VerifyHistory(ctx)
	}
	if err != nil && report != nil {
		err = errors.Join(err, r.recording.WriteFile(cluster.GetArtifactPath("recording")))
	}
	return report, cluster.Close(err)
}

type runner struct {
	config    *Config
	cluster   *harness.Cluster // nil for a given mesh
	endpoints *harness.EndpointSet
	driver    *load.Driver
	recording Recording
	victims   []*harness.Node // of Config.Fault
}

func (r *runner) measure(ctx context.Context) (*Report, error) {
	config := r.config
	groupSize, err := r.readGroupSize(ctx)
	if err != nil {
		return nil, err
	}
	r.recording.NodeCount, r.recording.GroupSize = len(r.endpoints.List()), groupSize
	r.recording.Warmup, r.recording.Duration, r.recording.Timeout = config.Warmup, config.Duration, config.Load.Timeout
	r.recording.Burst = config.Load.Burst
	initialUsage := r.measureUsage(ctx)
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}

	sampleSize, readBackTimeout := readBackSampleSize, load.ReadBackTimeout
	if config.ReadsAllBack {
		sampleSize = math.MaxInt
	}
	lingerEnd := config.Warmup + config.Duration + config.Linger
	if config.Linger > 0 {
		readBackTimeout = min(readBackTimeout, lingerEnd-r.driver.Recorder.Now())
	}
	r.recordVictims()
	r.recordRoles()
	if !r.hasNoSurvivor() {
		r.recording.ReadBack = r.driver.ReadBack(ctx, sampleSize, readBackTimeout)
	}
	if err := harness.Sleep(ctx, lingerEnd-r.driver.Recorder.Now()); err != nil {
		return nil, err
	}
	r.recording.Defects = r.driver.Recorder.GetDefects()
	counters := r.measureUsage(ctx).Subtract(initialUsage).Counters
	r.recording.History = history.History{
		Operations:     r.driver.Recorder.ListOperations(),
		Processes:      r.listProcesses(ctx),
		ExecutionCount: uint64(counters[harness.CounterExecutions]),
		SpotCheckCount: uint64(counters[harness.CounterSpotChecks]),
		// Other clients may use a given mesh, so its executions are not this run's alone.
		HasFaults: r.cluster == nil || config.Churn.RatePerMinute > 0 || config.Fault != FaultNone,
	}
	r.recording.StartTime, r.recording.IsShare = config.StartTime, config.Cluster.InviteFile != ""
	r.countLocalExecutions()
	if config.RecordingPath != "" {
		if err := r.recording.WriteFile(config.RecordingPath); err != nil {
			return nil, err
		}
	}
	report := r.recording.BuildReport(0)
	return report, report.Verdict.GetError()
}

// readGroupSize also proves that the mesh is reachable with the given token.
func (r *runner) readGroupSize(ctx context.Context) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, r.config.Load.Timeout)
	defer cancel()
	var err error
	for _, endpoint := range r.endpoints.List() {
		var view *client.View
		view, err = endpoint.Client.GetView(ctx)
		if err == nil {
			return view.GroupSize, nil
		}
	}
	return 0, fmt.Errorf("no endpoint returned its view; the last: %w", err)
}

func (r *runner) measureUsage(ctx context.Context) *harness.Usage {
	if r.cluster == nil {
		return r.endpoints.MeasureUsage(ctx)
	}
	return r.cluster.MeasureUsage(ctx)
}

func (r *runner) listProcesses(ctx context.Context) []history.Process {
	if r.cluster == nil {
		return r.endpoints.ListProcesses(ctx, r.driver.Recorder.GetOrigin())
	}
	return r.cluster.ListProcesses(r.driver.Recorder.GetOrigin())
}

// runLoad runs the warm-up and the measurement, with their faults.
func (r *runner) runLoad(ctx context.Context) (err error) {
	config := r.config
	origin := config.StartTime
	if origin.IsZero() {
		origin = time.Now()
	} else if time.Now().After(origin) {
		return fmt.Errorf("the nodes became ready %v after the start time", time.Since(origin).Round(time.Millisecond))
	}
	r.driver, err = load.NewDriver(r.endpoints, origin)
	if err != nil {
		return err
	}
	r.driver.Recorder.UsesStream = r.config.UsesStream
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	fmt.Fprintf(config.Progress, "sending jobs for %v after a warm-up of %v\n", config.Duration, config.Warmup)
	faultsContext, stopFaults := context.WithCancel(ctx)
	defer stopFaults()
	faults := r.startFaults(faultsContext)
	endTime := config.Warmup + config.Duration
	running := r.driver.Start(ctx, config.Load, endTime)
	first := r.takeSnapshot(ctx, config.Warmup-usageLeadTime)
	r.sampleBacklog(ctx, endTime)
	last := r.takeSnapshot(ctx, endTime)
	r.recording.Samples = running.Wait()
	stopFaults()
	if config.Cluster.BackhaulRate > 0 {
		err = errors.Join(first.backhaulErr, last.backhaulErr)
		if err != nil {
			return errors.Join(err, faults.Wait())
		}
		r.recording.Backhaul = new(r.cluster.GetBackhaulLoad(first.backhauls, last.backhauls))
	}
	r.recording.Usage = *last.usage.Subtract(first.usage)
	r.recording.UsageDuration = last.time - first.time
	coreTimes := last.coreTimes.Subtract(first.coreTimes)
	r.recording.Machines = []Machine{{CoreTimes: coreTimes, ReadyTime: r.recording.ReadyTime}}
	r.recording.DriverCPUTime = last.driverCPUTime - first.driverCPUTime
	r.recording.UsageJobCount = r.recording.Samples.CountOutcomes(first.time, last.time)
	if err := faults.Wait(); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	return ctx.Err()
}

func (r *runner) startFaults(ctx context.Context) *errgroup.Group {
	faults := &errgroup.Group{}
	if r.cluster == nil {
		return faults
	}
	faults.Go(func() (err error) {
		r.recording.KillCount, err = r.cluster.RunChurn(ctx, r.config.Churn)
		return err
	})
	faults.Go(func() error {
		r.cluster.RunStalls(ctx)
		return nil
	})
	if r.config.Fault != FaultNone {
		faults.Go(r.prepareFault(ctx))
	}
	return faults
}

func (r *runner) sleepUntil(ctx context.Context, wakeTime time.Duration) error {
	return harness.Sleep(ctx, wakeTime-r.driver.Recorder.Now())
}

// sampleBacklog records the uncommitted records of all local nodes until endTime.
func (r *runner) sampleBacklog(ctx context.Context, endTime time.Duration) {
	for next := r.config.Warmup + backlogInterval; r.cluster != nil && next < endTime && r.sleepUntil(ctx, next) == nil; next += backlogInterval {
		recordCount := 0
		for _, status := range harness.CollectStatuses(ctx, r.cluster.ListRunningMembers()) {
			recordCount += status.PendingRecords
		}
		r.recording.Backlog = append(r.recording.Backlog, recordCount)
		fmt.Fprintf(r.config.Progress, "after %v: %d uncommitted records\n", next-r.config.Warmup, recordCount)
	}
}

type snapshot struct {
	time          time.Duration // the middle of the sweep over the nodes
	usage         *harness.Usage
	driverCPUTime time.Duration
	coreTimes     harness.CoreTimes
	backhauls     harness.BackhaulUsage
	backhaulErr   error
}

func (r *runner) takeSnapshot(ctx context.Context, sampleTime time.Duration) snapshot {
	_ = r.sleepUntil(ctx, sampleTime) // The caller checks ctx.
	start, driverCPUTime := r.driver.Recorder.Now(), harness.MeasureOwnCPUTime()
	taken := snapshot{driverCPUTime: driverCPUTime, coreTimes: harness.MeasureCoreTimes()}
	if r.config.Cluster.BackhaulRate > 0 {
		taken.backhauls, taken.backhaulErr = r.cluster.MeasureBackhauls(ctx)
	}
	taken.usage = r.measureUsage(ctx)
	taken.time = (start + r.driver.Recorder.Now()) / 2
	return taken
}

// recordRoles flags the jobs that were first sent to an attached device.
func (r *runner) recordRoles() {
	if r.cluster == nil {
		return
	}
	nodes := r.cluster.ListNodes()
	for index := range r.recording.Samples {
		sample := &r.recording.Samples[index]
		sample.IsOnAttached = sample.Node >= 0 && nodes[sample.Node].IsAttached
	}
}

// countLocalExecutions counts the jobs whose worker is at the submitter's site.
func (r *runner) countLocalExecutions() {
	if r.config.Cluster.SiteCount < 2 {
		return
	}
	nodes := r.cluster.ListNodes()
	sites := map[string]int{}
	for _, node := range nodes {
		sites[node.GetDeviceID()] = node.Site
	}
	for _, sample := range r.recording.selectMeasuredSamples() {
		if site, isKnown := sites[sample.Worker]; isKnown && sample.HasOutcome() {
			r.recording.SitedJobCount++
			if site == nodes[sample.Node].Site {
				r.recording.SameSiteJobCount++
			}
		}
	}
}
