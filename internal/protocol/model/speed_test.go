package model

import (
	"testing"
	"time"
)

func TestCPUTimeLimit(t *testing.T) {
	for speed, expected := range map[uint32]time.Duration{
		2000: 5 * time.Second,
		500:  10 * time.Second,
		250:  20 * time.Second,
		200:  25 * time.Second,
		100:  50 * time.Second,
	} {
		if limit := ComputeCPUTimeLimit(MaxCPUTime, speed); limit != expected {
			t.Errorf("the limit at speed %d is %v; expected %v", speed, limit, expected)
		}
	}
}
