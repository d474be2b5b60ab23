package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

// The day's outputs fill about 60% of the space that testDiskCapacity leaves above its reserve.
const testDiskCapacity = 16 << 20

// runDayAndEvening commits jobs with blob outputs on 16 devices of diskCapacity, and switches those off one by one.
func (s *simulation) runDayAndEvening(diskCapacity int) {
	s.tuning.ShardCount, s.blobGracePeriod = 128, 4*time.Second
	s.executor.blobOutputThreshold, s.executor.blobSize = 255, 100<<10
	s.formMesh(16)
	for _, d := range s.listDevices() {
		d.diskCapacity = diskCapacity
	}
	for range 170 {
		s.commitNewJob(clientTimeout)
	}
	for _, d := range s.listDevices() {
		if !d.process.HasDiskSpace() {
			s.fail("full-disk", "repair has filled the disk of %s", d.name)
		}
		s.leaveMesh(d.process)
		s.runFor(10 * time.Second)
	}
}

func (s *simulation) countFullDevices() int {
	return len(slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.process.HasDiskSpace() }))
}

func (s *simulation) verifyMorning() {
	s.executor.blobOutputThreshold = 0
	for _, d := range s.listDevices() {
		d.process.scheduleCallback(0, d.process.collectBlobs)
	}
	if !s.runUntil(2*history.CommitTimeout, func() bool { return s.countFullDevices() == 0 && s.areAllDevicesSynced() }) {
		s.fail("no-progress", "%d devices are full, and all are in sync: %t", s.countFullDevices(), s.areAllDevicesSynced())
	}
	s.verifyProgress()
}

func TestEveningShutdownFillsNoDisk(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.runDayAndEvening(testDiskCapacity)
		s.startStoppedDevices()
		s.verifyMorning()
	})
}

// Version 0.1.0 has left such disks.
func TestDisksThatRepairHasFilledAreFreedInTheMorning(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.runDayAndEvening(0)
		s.startStoppedDevices()
		for _, d := range s.listDevices() {
			d.diskCapacity = testDiskCapacity
		}
		if count := s.countFullDevices(); count < 4 {
			t.Errorf("%d devices are full; expected at least a majority of a group", count)
		}
		s.verifyMorning()
	})
}
