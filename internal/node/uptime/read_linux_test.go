package uptime

import (
	"testing"
	"time"
)

func TestReadingsOfOneBootGiveTheTimeBetweenThem(t *testing.T) {
	const delay = 20 * time.Millisecond
	first := Read()
	time.Sleep(delay)
	if elapsed, isKnown := Read().Subtract(first); !isKnown || elapsed < delay {
		t.Errorf("Subtract returned %v, %t; expected at least %v, true", elapsed, isKnown, delay)
	}
	if _, isKnown := Read().Subtract(Reading{BootID: "other"}); isKnown {
		t.Error("the time since a reading of another boot is known; expected unknown")
	}
}
