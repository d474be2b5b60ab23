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
