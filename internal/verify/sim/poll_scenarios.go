package sim

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// suspendDevices cuts devices off and stops their clocks until resumeTime.
func (s *simulation) suspendDevices(devices []*device) (resumeTime time.Duration) {
	const duration = time.Minute
	s.startPartition(s.selectDevices(devices...), false, duration)
	for _, d := range devices {
		s.pauseProcess(d.process, duration, true)
	}
	return s.now + duration
}

// runStalePoller doubles the mesh while a minority is suspended. That minority then reaches
// a presence quorum of its former view, and in some seeds it includes the poller (B3).
func runStalePoller(s *simulation) {
	s.tuning.MaxFlatViewSize = 2
	group := s.formSingleShardMesh(3)
	s.commitNewJob(clientWait)
	devices := slices.Concat(group, removeDevices(s.listDevices(), group...))
	resumeTime := s.suspendDevices(devices[:len(devices)*2/5])
	for range 3 * len(devices) / 2 {
		s.startNewDevice(s.addSlot())
	}
	s.runFor(resumeTime - s.now)
	s.startPartition(s.selectDevices(devices...), false, clientTimeout)
	s.addLinkFault(&linkFault{senders: allSlots, receivers: s.selectDevices(devices...), classes: classViewTransfer, endTime: s.now + time.Second})
	s.runFor(time.Millisecond)
	job := s.createJob()
	s.sendRequest(group[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait, func(model.Answer) {})
	s.finishScenario()
}

// runPollAfterRecovery suspends a proposer and a whole group, abandons the group, and commits a job.
// They then resume with their former view, and the proposer gets the same job ID (B3).
func runPollAfterRecovery(s *simulation) {
	const recoveryTime = 20 * time.Second
	group := s.formSingleShardMesh(3)
	// The severe step would wait for a former holder.
	proposer := s.drawProcess(func(p *process) bool {
		return !slices.ContainsFunc(s.groupHistory[0], func(past *placement.Group) bool { return past.FindDevice(p.device.id) >= 0 })
	}).device
	resumeTime := s.suspendDevices(append([]*device{proposer}, group...))
	s.drawProcess(isReachable).amend(membership.Amendment{Abandoned: s.latestView.GetGroup(0).ListDevices()})
	s.runFor(recoveryTime)
	job, _ := s.commitNewJob(clientWait)
	s.runFor(resumeTime - s.now)
	s.sendRequest(proposer.process, job, s.createPayload(job, sharedProgram, 8), clientWait, func(model.Answer) {})
	s.runFor(clientTimeout)
	for _, d := range group {
		s.destroyDevice(d)
	}
	s.finishScenario()
}

// runSampledSites cuts every site in two, so that the samples of each half stand for about half of the members. One half has the group and all pollers.
func runSampledSites(s *simulation) {
	const siteCount, loadTime = 20, 3 * time.Second
	s.tuning.ShardCount, s.options.SiteCount = 1, cmp.Or(s.options.SiteCount, siteCount)
	s.useBackhauls()
	s.foundMesh(s.options.DeviceCount)
	s.startLoad(s.getMixedLoad(), 2*loadTime)
	var pollers []*device
	s.onSend = func(sent sentMessage) {
		if _, isPoll := sent.message.(*wire.SitePoll); isPoll && sent.receiver != nil && !slices.Contains(pollers, sent.receiver) {
			pollers = append(pollers, sent.receiver)
		}
	}
	s.runFor(loadTime)
	s.addNote("%d polls have succeeded by samples", s.countSampledPolls())
	group := s.listGroupDevices(s.latestView.GetGroup(0))
	group = append(removeDevices(pollers, group...), group...)
	others := removeDevices(s.listDevices(), group...)
	shuffleSlice(s.random, others)
	s.startPartition(s.selectDevices(slices.Concat(group, others)[:s.options.DeviceCount/2]...), false, loadTime)
	s.runFor(loadTime)
	s.finishBackhaulScenario()
}

func (s *simulation) countSampledPolls() (count int) {
	for _, p := range s.listReachableProcesses() {
		count += p.core.GetSampledPollCount()
	}
	return count
}
