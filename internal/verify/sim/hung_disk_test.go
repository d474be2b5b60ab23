package sim

import (
	"testing"
	"time"
)

func TestMembersWhoseDisksHangLeaveTheirGroup(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.groupSize = 3
		group, worker := s.formMeshWithOutsider(7, 0)
		job := s.saveAwaitedJob(worker, 8)
		s.runFor(time.Second)
		for _, d := range group[:2] {
			d.diskSlowUntil = s.now + 1000*time.Hour
		}
		s.requireCommits("two hung disks in a group of three", 20*time.Second, job)
	})
}
