package sheet

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// A listing transfers every sheet of the day, so the traffic of a day's repetitions grows with the square of its size.
func TestKnownBugRepeatedSheetListsItsDay(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=1\nsend B=2\non 1")
	countBefore := s.mesh.CountListings()
	s.runLines("send A=1 -> counted repeated")
	var violation error
	if count := s.mesh.CountListings() - countBefore; count > 0 {
		violation = fmt.Errorf("sending a file again made %d listings; expected 0", count)
	}
	knownbug.Expect(t, violation)
}
