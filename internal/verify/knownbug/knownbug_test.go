package knownbug

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailsOnlyWithoutAViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("the output is lost")} {
		recorder := &failureRecorder{TB: t}
		Expect(recorder, violation)
		if recorder.hasFailed != (violation == nil) {
			t.Errorf("with violation %v, hasFailed is %t", violation, recorder.hasFailed)
		}
	}
}
