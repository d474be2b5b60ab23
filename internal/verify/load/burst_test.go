package load

import (
	"testing"
	"time"
)

func TestSummarizeBurstDividesSamplesBySendTime(t *testing.T) {
	makeSample := func(second int, latency time.Duration, result Result) Sample {
		start := time.Duration(second) * time.Second
		return Sample{Start: start, End: start + latency, Result: result}
	}
	samples := Samples{
		makeSample(1, 100*time.Millisecond, ResultCommitted),
		makeSample(10, 200*time.Millisecond, ResultCommitted),
		makeSample(10, 300*time.Millisecond, ResultCommittedAfterRefusal),
		makeSample(11, time.Millisecond, ResultRefused),
		makeSample(11, 2*time.Second, ResultRefused),
		makeSample(16, 3*time.Second, ResultCommitted),
		makeSample(17, 150*time.Millisecond, ResultCommitted),
	}
	report := samples.SummarizeBurst(Burst{Start: 10 * time.Second, End: 12 * time.Second}, time.Minute)
	const expected = "1 of 2 jobs/s committed, 25.00% missed after over 1s; p50/p99 before 100/100 ms, in it 200/300 ms, from 5s after it 150/150 ms"
	if report.String() != expected {
		t.Errorf("report is %q; expected %q", report, expected)
	}
}
