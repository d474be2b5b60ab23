package node

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyRepeatedRecentFailuresAreReported(t *testing.T) {
	var log executorFailureLog
	errKilled := errors.New("signal: killed")
	for index := range minReportedFailures {
		now := time.Duration(index) * time.Second
		if err := log.getRepeatedFailure(now); err != nil {
			t.Fatalf("%d failures are reported as %v", index, err)
		}
		log.addFailure(now, errKilled)
	}
	if err := log.getRepeatedFailure(failureWindow); !errors.Is(err, errKilled) {
		t.Errorf("error is %v; expected the latest failure", err)
	}
	log.addFailure(2*failureWindow, errKilled)
	if err := log.getRepeatedFailure(2 * failureWindow); err != nil {
		t.Errorf("one failure after a quiet minute is reported as %v", err)
	}
}
