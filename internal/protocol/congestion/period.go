package congestion

import (
	"math"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// maxDemandSamples bounds the memory of one period.
const maxDemandSamples = 4096

// period sums the reports on which one decision rests. Counts of type float64 estimate the whole mesh.
type period struct {
	startedAt                            time.Duration
	startCount, refusalCount, replyCount float64
	// limitSum has the rate limit behind each refusal.
	limitSum float64
	// activityCount is startCount, plus one for each report without a start.
	activityCount                        float64
	probeCount, lossCount                float64
	delayCount, delaySum, delaySquareSum float64 // seconds
	// sampleCount is the number of probes that were really reported.
	sampleCount, timedCount, timedReportCount, reportCount int
	// informedCount reports came from devices that knew the latest cut.
	informedCount int
	demands       []demandSample
}

// demandSample stands for startCount jobs and reads of devices to which clients offered demand per second.
type demandSample struct{ startCount, demand float64 }

func getWeight(report *wire.CongestionReport) float64 { return float64(report.WeightPercent) / 100 }

func (p *period) addReport(report *wire.CongestionReport, isInformed bool) {
	weight := getWeight(report)
	p.startCount += weight * float64(report.StartCount)
	p.activityCount += weight * float64(max(1, report.StartCount))
	p.replyCount += weight * float64(report.ReplyCount)
	p.probeCount += weight * float64(report.ProbeCount)
	p.lossCount += weight * float64(report.LossCount)
	if report.TimedCount > 0 {
		count, delay := weight*float64(report.TimedCount), (float64(report.RoundTripMillis)-float64(report.PathMillis))/1000/float64(report.TimedCount)
		p.delayCount, p.delaySum, p.delaySquareSum = p.delayCount+count, p.delaySum+count*delay, p.delaySquareSum+count*delay*delay
		p.timedCount, p.timedReportCount = p.timedCount+int(report.TimedCount), p.timedReportCount+1
	}
	p.sampleCount += int(report.ProbeCount)
	p.reportCount++
	if isInformed {
		p.informedCount++
	}
	p.limitSum += weight * float64(report.RefusalCount) * float64(report.RateLimit) / rateScale
	p.refusalCount += weight * float64(report.RefusalCount)
	if report.StartCount > 0 && report.Demand > 0 && len(p.demands) < maxDemandSamples {
		p.demands = append(p.demands, demandSample{weight * float64(report.StartCount), float64(report.Demand) / rateScale})
	}
}

// measurement is the state of the network in one period. Rates are per second, and delay is in seconds.
type measurement struct {
	seconds                                         float64
	startRate, refusalRate, replyRate, activityRate float64
	loss, delay                                     float64
	// These are the standard errors of loss and delay.
	lossError, delayError   float64
	sampleCount, timedCount int
}

func (p *period) makeMeasurement(now time.Duration) measurement {
	seconds := max(now-p.startedAt, decisionInterval).Seconds()
	loss := p.lossCount / max(1, p.probeCount)
	delay := p.delaySum / max(1, p.delayCount)
	variance := max(0, p.delaySquareSum/max(1, p.delayCount)-delay*delay)
	return measurement{
		seconds: seconds, sampleCount: p.sampleCount, timedCount: p.timedCount,
		startRate: p.startCount / seconds, refusalRate: p.refusalCount / seconds, replyRate: p.replyCount / seconds, activityRate: p.activityCount / seconds,
		loss: loss, delay: delay,
		delayError: math.Sqrt(variance / float64(max(1, p.timedReportCount))),
		lossError:  math.Sqrt(max(loss*(1-loss), 0.01) / float64(max(1, p.sampleCount))),
	}
}

// countActiveDevices estimates how many devices have started requests under limit, which may be infinite.
func (p *period) countActiveDevices(limit float64, now time.Duration) (count float64) {
	for _, sample := range p.demands {
		count += sample.startCount / min(sample.demand, limit)
	}
	return count / max(now-p.startedAt, decisionInterval).Seconds()
}

// findLimit returns the rate limit under which factor times as much would have started as under
// limit, which may be infinite. It is at most maxLimit.
func (p *period) findLimit(limit, factor, maxLimit float64) float64 {
	low, high := 1.0/rateScale, maxLimit
	for range 24 {
		middle, surplus := math.Sqrt(low*high), 0.0
		for _, sample := range p.demands {
			surplus += sample.startCount * (min(sample.demand, middle)/min(sample.demand, limit) - factor)
		}
		if surplus > 0 {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}
