package model

import (
	"testing"
	"time"
)

func TestCPUTimeLimit(t *testing.T) {
	for _, test := range []struct {
		announcedSpeed, currentSpeed uint32
		expected                     time.Duration
	}{
		{2000, 2000, 5 * time.Second},
		{500, 500, 10 * time.Second},
		{500, 250, 20 * time.Second},
		{125, 125, 20 * time.Second},
		{125, 100, 25 * time.Second}, // Two saved jobs still end within P4's 60 s.
		{100, 100, 50 * time.Second},
	} {
		if limit := ComputeCPUTimeLimit(MaxCPUTime, test.announcedSpeed, test.currentSpeed); limit != test.expected {
			t.Errorf("the limit at announced speed %d and current speed %d is %v; expected %v", test.announcedSpeed, test.currentSpeed, limit, test.expected)
		}
	}
}
