package sim

import "testing"

func TestCrossedMovesWithAMajoritySide(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.options.DeviceCount = 7
		s.crossMoves(0)
	})
}
