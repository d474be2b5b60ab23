package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestJobsOfFullGroupsOutlastTheLossOfASite(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.link.siteCount = 3
		founders, joiners := s.growGroupsWithLowDisks(3, 3, 6)
		s.addMembers(6, 0)
		if limit := s.latestView.Parameters.MaxSiteMembers; limit != 1 {
			s.fail("set-up", "MaxSiteMembers is %d; expected 1", limit)
		}
		for _, d := range founders {
			s.runFor(30 * time.Second)
			s.destroyDevice(d)
		}
		s.runFor(30 * time.Second)
		for _, job := range s.jobs {
			holderSites := map[int]bool{}
			for _, d := range s.listDevices() {
				if d.readRecord(job.key) != nil {
					holderSites[d.slot.site] = true
				}
			}
			if len(holderSites) < 2 {
				s.fail("lost-job", "%d sites hold the record of %s; expected at least 2", len(holderSites), job.id)
			}
		}
		reader := joiners[0]
		for _, d := range slices.Clone(s.listDevices()) {
			if d.slot.site == (reader.slot.site+1)%3 {
				s.destroyDevice(d)
			}
		}
		s.runFor(time.Minute)
		s.requireCommittedReads(reader.process)
	})
}

// Three retransmissions to near members take less time than one round trip to a former holder.
func TestReadAwaitsSlowFormerHolders(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.keepEarlierPlacement()
		founders, joiners := s.growGroupsWithLowDisks(3, 3, 6)
		readCount := 0
		for _, job := range s.jobs {
			group := s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard()))
			if readCount == 4 || len(removeDevices(group, joiners...)) > 0 {
				continue
			}
			readCount++
			for _, d := range founders {
				s.pauseProcess(d.process, time.Second, false)
			}
			if answer := s.requestAnswer(joiners[0].process, job, nil, 0); answer.State != model.StateCommitted {
				s.fail("no-progress", "the read of %s has cause %d; expected its outcome", job.id, answer.Cause)
			}
			s.runFor(5 * time.Second)
		}
		if readCount == 0 {
			s.fail("set-up", "no job has a group of only low disks")
		}
	})
}
