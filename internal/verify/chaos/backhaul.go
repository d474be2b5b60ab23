package chaos

import (
	"context"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	// ordinaryRate is 150,000 jobs an hour.
	ordinaryRate = 42
	// settlingTime is how long after a burst latency may still be high.
	settlingTime = 5 * time.Second
)

// backhaulPhase is one period of load.
type backhaulPhase struct {
	running *load.Load
	load    harness.BackhaulLoad
}

func runBackhaul(ctx context.Context, r *run) error {
	r.report.addFigureWithMaximum("time to form the mesh, s", r.now().Seconds(), "T21", 60)
	countEvictions := r.watchEvictions(ctx)
	stopChurn := r.startChurn(ctx, harness.Churn{RatePerMinute: harness.FieldChurnRate, ReturnShare: harness.FieldReturnShare})
	var warmup, before, burst, settling, after backhaulPhase
	for _, step := range []struct {
		phase    *backhaulPhase
		rate     float64
		duration time.Duration
	}{
		{&warmup, ordinaryRate, settlingTime}, {&before, ordinaryRate, r.Duration}, {&burst, r.Rate, r.Duration},
		{&settling, ordinaryRate, settlingTime}, {&after, ordinaryRate, r.Duration},
	} {
		err := r.runBackhaulPhase(ctx, step.phase, step.rate, step.duration)
		if err != nil {
			return err
		}
	}
	ordinary, recovered, burstSamples := before.running.Wait().Summarize(clientTimeout), after.running.Wait().Summarize(clientTimeout), burst.running.Wait()
	committed := burstSamples.Filter((*load.Sample).HasOutcome)
	slowMisses := burstSamples.Filter(func(sample *load.Sample) bool { return !sample.HasOutcome() && sample.End-sample.Start > time.Second })

	r.report.addFigure("p50 at 42 jobs/s, ms", ordinary.P50Millis)
	r.report.addFigureWithMaximum("p99 at 42 jobs/s, ms", ordinary.P99Millis, "T21", 300)
	r.report.addFigureWithMaximum("use of a backhaul at 42 jobs/s, Mbit/s", before.load.MegabitsPerSecond, "T21", 1)
	// T21 asks for 1,200 jobs/s on 10 Mbit/s.
	r.report.addFigureWithMinimum("goodput in the burst, jobs/s", float64(len(committed))/r.Duration.Seconds(), "T21", min(0.99*r.Rate, 120e-6*r.Cluster.BackhaulRate))
	r.report.addFigure("p50 of those jobs, ms", committed.Summarize(clientTimeout).P50Millis)
	r.report.addFigure("p99 of those jobs, ms", committed.Summarize(clientTimeout).P99Millis)
	r.report.addFigure("jobs of the burst that missed after more than 1 s, %", 100*float64(len(slowMisses))/float64(max(1, len(burstSamples))))
	r.report.addFigure("use of a backhaul in the burst, Mbit/s", burst.load.MegabitsPerSecond)
	r.report.addFigure("datagrams dropped in the burst, %", burst.load.DropPercent)
	r.report.addFigureWithMaximum("p50 from 5 s after the burst, ms", recovered.P50Millis, "T21", normalLatencyFactor*ordinary.P50Millis)
	r.report.addFigureWithMaximum("p99 from 5 s after the burst, ms", recovered.P99Millis, "T21", normalLatencyFactor*ordinary.P99Millis)
	r.report.addFigureWithMaximum("healthy devices evicted", float64(countEvictions()), "T21", 0)
	err := stopChurn()
	if err != nil {
		return err
	}
	return r.requireProgress(ctx)
}

// runBackhaulPhase offers rate for duration, and does not wait for the last answers.
func (r *run) runBackhaulPhase(ctx context.Context, phase *backhaulPhase, rate float64, duration time.Duration) error {
	r.log("%g jobs/s for %v", rate, duration)
	first, err := r.cluster.MeasureBackhauls(ctx)
	if err != nil {
		return err
	}
	phase.running = r.driver.Start(ctx, load.Config{Rate: rate, ZipfExponent: 0.5, Workload: load.SmallJobs, Timeout: clientTimeout}, r.now()+duration)
	r.cleanups = append(r.cleanups, func() { phase.running.Stop() })
	_ = harness.Sleep(ctx, duration) // MeasureBackhauls checks ctx.
	last, err := r.cluster.MeasureBackhauls(ctx)
	phase.load = r.cluster.GetBackhaulLoad(first, last)
	return err
}
