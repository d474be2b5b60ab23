package timer

import (
	"math"
	"testing"
	"time"
)

func TestTimerUsesLatestSetting(t *testing.T) {
	expirations := make(chan time.Time, 16)
	timer, err := New(func() { expirations <- time.Now() })
	if err != nil {
		t.Fatal(err)
	}
	for _, delay := range []time.Duration{-time.Second, 0, 20 * time.Millisecond, time.Millisecond} {
		timer.Reset(math.MaxInt64)
		timer.Stop()
		timer.Reset(time.Hour)
		start := time.Now()
		timer.Reset(delay)
		select {
		case expiredAt := <-expirations:
			if elapsed := expiredAt.Sub(start); elapsed < delay {
				t.Errorf("expired after %v, expected at least %v", elapsed, delay)
			}
		case <-time.After(20 * time.Second):
			t.Fatalf("Reset(%v) did not expire", delay)
		}
	}
	if err := timer.Close(); err != nil {
		t.Fatal(err)
	}
	if len(expirations) != 0 {
		t.Errorf("%d extra expirations", len(expirations))
	}
	timer.Stop()
}

func TestCallbackCanResetTimer(t *testing.T) {
	remaining, done := make(chan int, 1), make(chan struct{})
	timers := make(chan *Timer, 1)
	timer, err := New(func() {
		count, timer := <-remaining, <-timers
		if count == 0 {
			close(done)
			return
		}
		remaining <- count - 1
		timers <- timer
		timer.Reset(0)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	remaining <- 1000
	timers <- timer
	timer.Reset(0)
	select {
	case <-done:
	case <-time.After(20 * time.Second):
		t.Fatal("an expiration was lost")
	}
}
