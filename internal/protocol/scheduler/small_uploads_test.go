package scheduler

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestInlineOutputsTakeTurnsOnAnUntestedUplink(t *testing.T) {
	s := makeScript(t, 2)
	output := make([]byte, model.MaxInlineSize)
	outcome := &model.Outcome{Output: output, OutputRef: model.MakeBlobRef(output)}
	for _, id := range []string{"a", "b"} {
		s.submitJob(id, time.Minute)
		s.grantLease(id)
		s.expect(id, "submitter proposing running", "Prepare", "run "+id)
	}
	s.finishRuns["a"](outcome, nil)
	s.expect("a", "submitter proposing", "Done")
	s.finishRuns["b"](outcome, nil)
	s.expect("b", "submitter proposing")
	s.commitJob("a")
	s.expect("b", "submitter proposing", "committed", "Done")
}

func TestDispatchIsNotRepeatedWhileItQueuesOnASaturatedUplink(t *testing.T) {
	s := makeScript(t, 0)
	uploads := &s.scheduler.smallUploads
	var late, active upload
	uploads.acquire(&late, 200_000, priorityInput, nil)
	s.advanceTime(2 * time.Second)
	late.finish()
	uploads.acquire(&active, 200_000, priorityInput, nil)
	input := make([]byte, model.MaxInlineSize)
	s.scheduler.Submit(&model.Job{ID: "a", Spec: model.Spec{Input: model.MakeBlobRef(input)}, Input: input}, time.Minute, func(model.Answer) {})
	s.expect("a", "submitter dispatched", "Dispatch")
	s.advanceTime(2 * time.Second)
	s.expect("a", "submitter dispatched")
	s.advanceTime(time.Second)
	s.expect("a", "submitter dispatched", "Dispatch")
}

// With a round trip of 600 ms, three receivers and the commit may take 6 s on idle links.
func TestChainLatencyDoesNotCountAsSaturation(t *testing.T) {
	s := makeScript(t, 0)
	s.scheduler.env.IdleRoundTrip = 600 * time.Millisecond
	s.scheduler.env.RoundTrip.AddSample(s.scheduler.env.IdleRoundTrip)
	uploads := &s.scheduler.smallUploads
	var first upload
	uploads.acquire(&first, 40_000, prioritySavedOutput, nil)
	s.advanceTime(4 * time.Second)
	if first.isOverdue {
		t.Error("the upload has timed out within 4 s")
	}
	first.finish()
	for index := range 10 {
		if !uploads.acquire(&upload{}, 40_000, prioritySavedOutput, nil) {
			t.Fatalf("%d uploads of 40 KB are active; expected 10", index)
		}
	}
}

func TestSmallOutputsOfAProgramDoNotLiftItsUplinkLimit(t *testing.T) {
	for name, test := range map[string]struct {
		firstSize, backlogSize uint32
		smallOutputCount       int
		expectsSave            bool
	}{
		"one small output":       {firstSize: 250_000, backlogSize: 500_000, smallOutputCount: 1},
		"backlog of small blobs": {firstSize: 250_000, backlogSize: 10_000_000, smallOutputCount: 100},
		"backlog of large blobs": {firstSize: 2_000_000, backlogSize: 10_000_000, smallOutputCount: 100},
		"no backlog":             {firstSize: 2_000_000, smallOutputCount: 100, expectsSave: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := makeScript(t, 1)
			s.scheduler.executor.recordOutputSize(&model.Job{}, test.firstSize)
			for range test.smallOutputCount {
				s.scheduler.executor.recordOutputSize(&model.Job{}, 16)
			}
			s.submitJob("a", time.Minute)
			queue := &s.scheduler.smallUploads.uploadQueue
			if s.scheduler.uploads.isLarge(test.firstSize) {
				queue = &s.scheduler.uploads.uploadQueue
			}
			for range test.backlogSize / test.firstSize {
				queue.acquire(&upload{}, test.firstSize, prioritySavedOutput, nil)
			}
			if canSave := s.getTask("a").canUploadOutputInTime(); canSave != test.expectsSave {
				t.Errorf("canUploadOutputInTime() = %v; expected %v", canSave, test.expectsSave)
			}
		})
	}
}

func TestChainLatencyDoesNotLiftTheLimitOfASaturatedUplink(t *testing.T) {
	s := makeScript(t, 1)
	s.scheduler.env.IdleRoundTrip = 800 * time.Millisecond
	s.scheduler.env.RoundTrip.AddSample(s.scheduler.env.IdleRoundTrip)
	s.scheduler.smallUploads.saturatedUntil = s.now + uplinkTestLifetime
	if s.scheduler.canUploadSmallOutputs(40_000, 17) {
		t.Error("canUploadSmallOutputs(40000, 17) = true; expected false")
	}
}

// Five outputs of 40 KB a second need 8% of a field link. Each is confirmed after 6 s, which is all latency.
func TestChainLatencyDoesNotPreventSaving(t *testing.T) {
	s := makeScript(t, 1)
	s.scheduler.env.IdleRoundTrip = 800 * time.Millisecond
	s.scheduler.env.RoundTrip.AddSample(s.scheduler.env.IdleRoundTrip)
	const activeCount = 30
	var outputs [75]upload
	for index := range outputs {
		if index >= activeCount {
			outputs[index-activeCount].finish()
		}
		s.scheduler.smallUploads.acquire(&outputs[index], 40_000, priorityUnsavedOutput, func() {})
		s.advanceTime(200 * time.Millisecond)
	}
	if !s.scheduler.canUploadSmallOutputs(40_000, 1) {
		t.Error("canUploadSmallOutputs(40000, 1) = false; expected true")
	}
}

// After one late output, each is confirmed within getTargetTime, but takes over half of it.
func TestUploadWindowGrowsAgainAfterALateUpload(t *testing.T) {
	s := makeScript(t, 1)
	uploads := &s.scheduler.smallUploads
	var late upload
	uploads.acquire(&late, 40_000, priorityUnsavedOutput, nil)
	s.advanceTime(1900 * time.Millisecond)
	late.finish()
	var outputs [40]upload
	for index := range outputs {
		uploads.acquire(&outputs[index], 40_000, priorityUnsavedOutput, func() {})
	}
	for range 10 {
		s.advanceTime(uploads.getTargetTime() * 3 / 5)
		for index := range outputs {
			if outputs[index].isActive {
				outputs[index].finish()
			}
		}
		s.advanceTime(0)
	}
	if len(uploads.waiting) > 0 {
		t.Errorf("%d of %d outputs wait after 10 round trips; expected none", len(uploads.waiting), len(outputs))
	}
}

// Five outputs of 40 KB a second need 8% of a field link. Each is confirmed after 1.4 s,
// however many are active, because its chain waits for stalled members that have not yet missed a write.
func TestKnownBugStalledMembersShrinkTheUploadWindow(t *testing.T) {
	s := makeScript(t, 1)
	uploads := &s.scheduler.smallUploads
	var outputs [150]upload
	for index := range outputs {
		uploads.acquire(&outputs[index], 40_000, priorityUnsavedOutput, func() {})
		s.advanceTime(200 * time.Millisecond)
		for earlier := range outputs[:index] {
			if output := &outputs[earlier]; output.isActive && s.now-output.startedAt >= 1400*time.Millisecond {
				output.finish()
			}
		}
	}
	var violation error
	if wait := uploads.estimateWait(40_000, 0); wait > maxSmallOutputWait {
		violation = fmt.Errorf("%d outputs wait after 30 s, and a new one would wait %v; expected at most %v", len(uploads.waiting), wait, maxSmallOutputWait)
	}
	knownbug.Expect(t, violation)
}
