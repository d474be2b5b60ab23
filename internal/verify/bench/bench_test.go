package bench

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

// makeRecording returns a recording in which one job commits with executionID after latency.
func makeRecording(executionID byte, latency time.Duration) *Recording {
	return &Recording{
		StartTime: time.Unix(1e9, 0).UTC(), Warmup: time.Second, Duration: 2 * time.Second, Timeout: time.Minute, NodeCount: 3, IsShare: true,
		History: history.History{ExecutionCount: 1, Operations: []history.Operation{{
			JobID: "job", Node: 2, Start: time.Second, End: time.Second + latency, Spec: history.Fingerprint{1},
			Status: history.StatusCommitted, Outcome: history.Outcome{Whole: history.Fingerprint{executionID}},
		}}},
		Samples: load.Samples{{Start: 0, End: time.Second / 2}, {Start: time.Second, End: time.Second + latency}},
	}
}

func TestRecordingSurvivesAFileAndDamageIsRefused(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "recording"), makeRecording(1, time.Second)
	if err := expected.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if recording, readErr := ReadRecording(path); err != nil || readErr != nil || !reflect.DeepEqual(recording, expected) {
		t.Fatalf("read %+v with errors %v, %v; expected %+v", recording, err, readErr, expected)
	}
	for size := range content {
		if err := os.WriteFile(path, content[:size], 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadRecording(path); err == nil {
			t.Fatalf("a file cut to %d of %d bytes was accepted", size, len(content))
		}
	}
}

func TestMergeCombinesFiguresAndFindsViolationsAcrossMachines(t *testing.T) {
	merged, err := MergeRecordings([]*Recording{makeRecording(1, 100*time.Millisecond), makeRecording(2, 1500*time.Millisecond)})
	if err != nil {
		t.Fatal(err)
	}
	report := merged.BuildReport(0)
	if report.NodeCount != 6 || report.JobCount != 2 || report.JobsPerSecond != 1 || report.P50Millis != 100 || report.P99Millis != 1500 {
		t.Errorf("unexpected figures:\n%v", report)
	}
	if len(report.Timeline) != 2 || report.Timeline[0].JobCount != 2 || report.Timeline[1].OutcomeCount != 1 {
		t.Errorf("unexpected timeline %+v", report.Timeline)
	}
	promises := report.Verdict.History.Promises
	if promises[history.P2].Verdict != history.VerdictViolated || promises[history.P5].Verdict != history.VerdictViolated {
		t.Errorf("expected two executions with two outcomes to violate P2 and P5:\n%v", report)
	}
}

func TestMergeRefusesRecordingsOfDifferentRuns(t *testing.T) {
	other := makeRecording(1, 0)
	other.StartTime = other.StartTime.Add(time.Second)
	if _, err := MergeRecordings([]*Recording{makeRecording(1, 0), other}); err == nil {
		t.Error("recordings with different start times were merged")
	}
}

func TestSizeRangeParsing(t *testing.T) {
	for text, expected := range map[string]*SizeRange{
		"0": {}, "1024": {1024, 1024}, "1KiB-16KiB": {1 << 10, 16 << 10}, "0.5MiB": {1 << 19, 1 << 19},
		"": nil, "-1": nil, "2-1": nil, "8MiB": nil, "NaN": nil, "1KB": nil,
	} {
		var parsed SizeRange
		if err := parsed.UnmarshalText([]byte(text)); (err == nil) != (expected != nil) || expected != nil && parsed != *expected {
			t.Errorf("%q parsed as %v with error %v; expected %v", text, parsed, err, expected)
		}
	}
}

func FuzzRanges(f *testing.F) {
	f.Add("1KiB-7.9MiB")
	f.Add("50ms-4s")
	f.Fuzz(func(t *testing.T, text string) {
		var sizes SizeRange
		if sizes.UnmarshalText([]byte(text)) == nil && (sizes.Min < 0 || sizes.Min > sizes.Max || sizes.Max > maxInputSize) {
			t.Errorf("%q parsed as %v", text, sizes)
		}
		var durations DurationRange
		if durations.UnmarshalText([]byte(text)) == nil && (durations.Min <= 0 || durations.Min > durations.Max) {
			t.Errorf("%q parsed as %v", text, durations)
		}
	})
}
