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
	// backhaulRetryCount is how often a client repeats a refused request, at once and through another node.
	backhaulRetryCount = 3
)

func runBackhaul(ctx context.Context, r *run) error {
	r.report.addFigureWithMaximum("time to form the mesh, s", r.now().Seconds(), "T21", 60)
	countEvictions := r.watchEvictions(ctx)
	stopChurn := r.startChurn(ctx, harness.Churn{RatePerMinute: harness.FieldChurnRate, ReturnShare: harness.FieldReturnShare})
	start := r.now() + load.SettlingTime
	burst := load.Burst{Rate: r.Rate, Start: start + r.Duration, End: start + 2*r.Duration}
	end := burst.End + load.SettlingTime + r.Duration
	r.log("%d jobs/s, and %g from %.1fs to %.1fs", ordinaryRate, burst.Rate, burst.Start.Seconds(), burst.End.Seconds())
	running := r.driver.Start(ctx, load.Config{
		Rate: ordinaryRate, Burst: burst, ZipfExponent: 0.5, Workload: load.SmallJobs, Timeout: clientTimeout,
		Mix: load.Mix{ReaderShare: 0.3}, RefusalRetryCount: backhaulRetryCount,
	}, end)
	r.cleanups = append(r.cleanups, func() { running.Stop() })
	var usages []harness.BackhaulUsage
	for _, sampleTime := range []time.Duration{start, burst.Start, burst.End} {
		_ = harness.Sleep(ctx, sampleTime-r.now()) // MeasureBackhauls checks ctx.
		usage, err := r.cluster.MeasureBackhauls(ctx)
		if err != nil {
			return err
		}
		usages = append(usages, usage)
	}
	ordinaryLoad, burstLoad := r.cluster.GetBackhaulLoad(usages[0], usages[1]), r.cluster.GetBackhaulLoad(usages[1], usages[2])
	summary := running.Wait().SelectStarted(start, end).SummarizeBurst(burst, clientTimeout)

	r.report.addFigure("p50 at 42 jobs/s, ms", summary.Before.P50Millis)
	r.report.addFigureWithMaximum("p99 at 42 jobs/s, ms", summary.Before.P99Millis, "T21", 220)
	r.report.addFigureWithMaximum("use of a backhaul at 42 jobs/s, Mbit/s", ordinaryLoad.MegabitsPerSecond, "T21", 1)
	// T21 asks for 1,200 jobs/s on 10 Mbit/s.
	r.report.addFigureWithMinimum("goodput in the burst, jobs/s", summary.Goodput, "T21", min(0.999*summary.OfferedRate, 120e-6*r.Cluster.BackhaulRate))
	r.report.addFigure("p50 of those jobs, ms", summary.Committed.P50Millis)
	r.report.addFigure("p99 of those jobs, ms", summary.Committed.P99Millis)
	r.report.addFigure("jobs of the burst that missed after more than 1 s, %", summary.LateMissPercent)
	r.report.addFigure("use of a backhaul in the burst, Mbit/s", burstLoad.MegabitsPerSecond)
	r.report.addFigure("datagrams dropped in the burst, %", burstLoad.DropPercent)
	r.report.addFigureWithMaximum("p50 from 5 s after the burst, ms", summary.After.P50Millis, "T21", normalLatencyFactor*summary.Before.P50Millis)
	r.report.addFigureWithMaximum("p99 from 5 s after the burst, ms", summary.After.P99Millis, "T21", normalLatencyFactor*summary.Before.P99Millis)
	r.report.addFigureWithMaximum("healthy devices evicted", float64(countEvictions()), "T21", 0)
	err := stopChurn()
	if err != nil {
		return err
	}
	return r.requireProgress(ctx)
}
