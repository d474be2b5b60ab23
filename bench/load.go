package main

import (
	"context"
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// jobTimeout is when a client gives up. The job then counts as missed, with this latency.
const jobTimeout = 30 * time.Second

// sample is one job as its client saw it.
type sample struct {
	id          string
	outcome     []byte
	sendTime    time.Time // In an open loop, the intended one.
	latency     time.Duration
	isMissed    bool
	isIncorrect bool
}

// generateLoad sends jobs from now until benchmark.Duration after start, and waits for all of them.
func generateLoad(ctx context.Context, benchmark benchmarkCase, start time.Time, runJob jobFunction) []sample {
	var (
		mutex   sync.Mutex
		samples []sample
		clients sync.WaitGroup
	)
	recordJob := func(sendTime time.Time) {
		result := sendJob(ctx, sendTime, runJob)
		mutex.Lock()
		defer mutex.Unlock()
		samples = append(samples, result)
	}
	end := start.Add(benchmark.Duration)
	if benchmark.Rate > 0 {
		meanGap := float64(time.Second) / float64(benchmark.Rate)
		for next := time.Now(); next.Before(end) && sleepUntil(ctx, next) == nil; {
			sendTime := next
			clients.Go(func() { recordJob(sendTime) })
			next = next.Add(time.Duration(rand.ExpFloat64() * meanGap))
		}
	}
	for range benchmark.Concurrency {
		clients.Go(func() {
			for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = time.Now() {
				recordJob(now)
			}
		})
	}
	clients.Wait()
	return samples
}

func sendJob(ctx context.Context, sendTime time.Time, runJob jobFunction) sample {
	ctx, cancel := context.WithDeadline(ctx, sendTime.Add(jobTimeout))
	defer cancel()
	id, input := cryptorand.Text(), make([]byte, inputSize)
	cryptorand.Read(input)
	outcome, err := runJob(ctx, id, input)
	if err != nil {
		return sample{id: id, sendTime: sendTime, latency: jobTimeout, isMissed: true}
	}
	return sample{id: id, outcome: outcome, sendTime: sendTime, latency: time.Since(sendTime), isIncorrect: !isCorrectOutcome(input, outcome)}
}

// summarizeSamples takes the rate from the jobs that completed in the measured interval, the
// latencies and misses from those sent in it, and the violations from all.
func summarizeSamples(samples []sample, start time.Time, duration time.Duration) measurement {
	isMeasured := func(instant time.Time) bool { return !instant.Before(start) && instant.Sub(start) < duration }
	var figures measurement
	var latencies []time.Duration
	completedCount := 0
	for _, job := range samples {
		if job.isIncorrect {
			figures.Violations++
		}
		if !job.isMissed && isMeasured(job.sendTime.Add(job.latency)) {
			completedCount++
		}
		if isMeasured(job.sendTime) {
			latencies = append(latencies, job.latency)
			if job.isMissed {
				figures.Missed++
			}
		}
	}
	slices.Sort(latencies)
	figures.JobsPerSecond = float64(completedCount) / duration.Seconds()
	figures.P50Millis = getPercentileMillis(latencies, 50)
	figures.P99Millis = getPercentileMillis(latencies, 99)
	return figures
}

// getPercentileMillis uses the nearest rank. With no latencies, every client was stalled for the
// whole interval, which counts as jobTimeout.
func getPercentileMillis(sortedLatencies []time.Duration, percent int) float64 {
	latency := jobTimeout
	if len(sortedLatencies) > 0 {
		latency = sortedLatencies[int(math.Ceil(float64(percent*len(sortedLatencies))/100))-1]
	}
	return float64(latency) / float64(time.Millisecond)
}
