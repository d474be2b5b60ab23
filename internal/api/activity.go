package api

import (
	"math"
	"net/http"
	"sync"
	"time"

	"cepheid.example/ceres/client"
)

const (
	recentSubmissionCount = 50
	historySeconds        = 120
	// Latency bucket i ends at minLatencyMillis * 2^(i/bucketsPerDoubling).
	minLatencyMillis   = 0.25
	bucketsPerDoubling = 4
	latencyBucketCount = 21*bucketsPerDoubling + 1 // up to 524 s
)

type recentSubmission struct {
	id       string
	fileName string
	state    client.State
	failure  string
	time     time.Time
	latency  time.Duration
}

type secondSummary struct {
	second        int64
	acceptedCount int
	refusedCount  int
	latencyCounts [latencyBucketCount]uint32
}

// activityLog keeps the data of the web page's plots in fixed-size rings. A slot
// is reset by its next write, so the log needs no timer.
type activityLog struct {
	start time.Time

	mutex           sync.Mutex
	submissionCount uint64
	recent          [recentSubmissionCount]recentSubmission
	seconds         [historySeconds + 1]secondSummary
}

// getSecond starts at historySeconds, so that no second of the history is negative.
func (l *activityLog) getSecond(now time.Time) int64 {
	return int64(now.Sub(l.start)/time.Second) + historySeconds
}

func (l *activityLog) getSummary(second int64) *secondSummary {
	summary := &l.seconds[second%int64(len(l.seconds))]
	if summary.second < second {
		*summary = secondSummary{second: second}
	}
	return summary
}

func (l *activityLog) recordSubmission(submission recentSubmission) {
	doublings := math.Log2(max(1, convertToMillis(submission.latency)/minLatencyMillis))
	bucket := min(int(math.Ceil(doublings*bucketsPerDoubling)), latencyBucketCount-1)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recent[l.submissionCount%recentSubmissionCount] = submission
	l.submissionCount++
	summary := l.getSummary(l.getSecond(submission.time))
	summary.acceptedCount++
	summary.latencyCounts[bucket]++
}

func (l *activityLog) recordRefusal(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getSummary(l.getSecond(now)).refusedCount++
}

func (l *activityLog) summarizeActivity(now time.Time) client.Activity {
	activity := client.Activity{Recent: []client.RecentSubmission{}}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for age := range min(l.submissionCount, recentSubmissionCount) {
		submission := l.recent[(l.submissionCount-1-age)%recentSubmissionCount]
		activity.Recent = append(activity.Recent, client.RecentSubmission{
			ID: submission.id, FileName: submission.fileName, State: submission.state, Failure: submission.failure,
			AgeSeconds: int64(now.Sub(submission.time).Seconds()), LatencyMillis: convertToMillis(submission.latency),
		})
	}
	for second := l.getSecond(now) - historySeconds; second < l.getSecond(now); second++ {
		summary := l.getSummary(second)
		activity.Seconds = append(activity.Seconds, client.ActivitySample{
			Accepted: summary.acceptedCount, Refused: summary.refusedCount,
			P50Millis: summary.computeQuantile(0.5), P99Millis: summary.computeQuantile(0.99),
		})
	}
	return activity
}

// computeQuantile returns the upper bound of the quantile's bucket in milliseconds, or 0 without samples.
func (s *secondSummary) computeQuantile(quantile float64) float64 {
	remaining := int(math.Ceil(quantile * float64(s.acceptedCount)))
	for bucket, count := range s.latencyCounts {
		remaining -= int(count)
		if count > 0 && remaining <= 0 {
			return minLatencyMillis * math.Exp2(float64(bucket)/bucketsPerDoubling)
		}
	}
	return 0
}

func convertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func (s *Server) getActivity(writer http.ResponseWriter, _ request) error {
	return writeJSON(writer, http.StatusOK, s.activity.summarizeActivity(time.Now()))
}
