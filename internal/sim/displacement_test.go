package sim

import (
	"slices"
	"testing"
	"time"
)

// Eight of ten devices are replaced within 12 s. They return beside the other two, out of range of the newcomers.
func TestNewcomersDoNotDisplaceMembersFasterThanFieldChurn(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(10)
		originals := slices.Clone(s.listDevices())
		for _, d := range originals[2:] {
			s.startNewDevice(s.addSlot())
			s.crashDevice(d)
			s.runFor(1500 * time.Millisecond)
		}
		s.runFor(6 * time.Second)
		newcomers := removeDevices(s.listDevices(), originals...)
		s.startPartition(s.selectDevices(newcomers...), false, time.Hour)
		for _, d := range originals[2:] {
			s.startDevice(d)
		}
		s.runFor(time.Minute)
		if newcomers[0].process.core.GetStatus().HasMajority {
			t.Errorf("%d of %d devices have a quorum", len(newcomers), len(s.listDevices()))
		}
	})
}
