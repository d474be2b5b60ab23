package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/membership"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/placement"
)

// runPollAfterRecovery suspends a proposer and a whole group, abandons the group, and commits a job.
// They then resume with their former view, and the proposer gets the same job ID (B3).
func runPollAfterRecovery(s *simulation) {
	const recoveryTime, suspensionTime = 20 * time.Second, time.Minute
	group := s.formSingleShardMesh(3)
	// The severe step would wait for a former holder.
	proposer := s.drawProcess(func(p *process) bool {
		return !slices.ContainsFunc(s.groupHistory[0], func(past *placement.Group) bool { return past.FindDevice(p.device.id) >= 0 })
	}).device
	suspended := append([]*device{proposer}, group...)
	resumeTime := s.now + suspensionTime
	s.startPartition(s.selectDevices(suspended...), false, suspensionTime)
	for _, d := range suspended {
		s.pauseProcess(d.process, suspensionTime, true)
	}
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
