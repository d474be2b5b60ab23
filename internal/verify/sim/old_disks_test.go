package sim

import "testing"

func TestOldDisksGiveNoFalseCoverage(t *testing.T) {
	for name, run := range map[string]func(*simulation){"several images": runSeveralImages, "restarted backups": runRestartedBackups, "lost marks": runLostMarks} {
		t.Run(name, func(t *testing.T) { runOnSeedCount(t, 30, run) })
	}
}
