package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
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
