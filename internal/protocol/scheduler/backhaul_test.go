package scheduler

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// assignSites gives this device and the three others a site each, in a view whose groups hold all four.
func assignSites(s *Scheduler, sites ...uint32) {
	members := s.env.View.Members
	for index, site := range sites {
		members[index].Site = site
	}
	s.env.View = placement.BuildView(&model.Snapshot{Epoch: 1, GroupSize: 5, Members: members}, model.ShardCount)
}

func makeLargeJob(size uint32) *model.Job {
	return &model.Job{ID: "photo", Spec: model.Spec{Input: model.BlobRef{Size: size}}}
}

func TestLargeInputIsHeldBackForEachBackhaulThatItWouldCross(t *testing.T) {
	for _, test := range []struct {
		name                   string
		sites                  []uint32
		size                   uint32
		runTime, expectedDelay time.Duration
	}{
		{"one site", []uint32{1, 1, 1, 1}, 3e6, 0, 450 * time.Millisecond},
		{"one other site", []uint32{1, 1, 2, 2}, 3e6, 0, 1200 * time.Millisecond},
		{"three other sites", []uint32{1, 2, 3, 4}, 3e6, 3 * time.Second, 3600 * time.Millisecond},
		{"largest input", []uint32{1, 2, 3, 4}, 8e6, 0, maxBackhaulDelay},
		{"run outlasts the delay", []uint32{1, 2, 3, 4}, 3e6, 4 * time.Second, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, job := makeScript(t, 1), makeLargeJob(test.size)
			assignSites(s.scheduler, test.sites...)
			s.scheduler.recordRunTime(job, test.runTime)
			s.scheduler.Submit(job, 0, func(model.Answer) {})
			s.grantLease(job.ID)
			start := s.now
			for !s.getTask(job.ID).saving.isRequested && s.now-start < time.Minute {
				s.advanceTime(10 * time.Millisecond)
				s.grantLease(job.ID)
			}
			if delay := s.now - start; delay != test.expectedDelay {
				t.Errorf("the input was held back for %v; expected %v", delay, test.expectedDelay)
			}
		})
	}
}

func TestLargeInputGoesToAWorkerAtItsOwnSite(t *testing.T) {
	for _, isNeighbourKnown := range []bool{true, false} {
		s, _ := makeScheduler(model.Member{})
		assignSites(s, 1, 1, 2, 3)
		neighbour := s.env.View.Members[1]
		for _, distant := range s.env.View.Members[2:] {
			s.workers.recordLoad(distant.Device, wire.Load{IsAccepting: true}, 50*time.Millisecond)
		}
		if isNeighbourKnown {
			s.workers.recordLoad(neighbour.Device, wire.Load{IsAccepting: true, WaitMillis: 1000}, 5*time.Millisecond)
		}
		if worker := s.chooseWorker(makeLargeJob(3e6), nil, 0).remote; worker != neighbour {
			t.Errorf("isNeighbourKnown %t: a large input goes to %v; expected the worker at the same site", isNeighbourKnown, worker)
		}
		if worker := s.chooseWorker(makeLargeJob(1000), nil, 0).remote; worker == nil || worker == neighbour {
			t.Errorf("isNeighbourKnown %t: a small input goes to %v; expected an idle worker at another site", isNeighbourKnown, worker)
		}
	}
}
