package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

// meetSecondHistory heals the fork, and returns once the view of d has recorded it.
func (s *simulation) meetSecondHistory(d *device) {
	s.healFork()
	if !s.runUntil(history.CommitTimeout, func() bool { return len(d.process.core.GetView().Policy.Forks) > 0 }) {
		s.fail("set-up", "the histories have not met")
	}
}

// delaySnapshots holds the snapshots for devices that move to another history, for duration.
func (s *simulation) delaySnapshots(duration time.Duration) {
	delay := &linkFault{receivers: allSlots, classes: classAll, isDelay: true, endTime: s.now + duration}
	s.linkFaults = append(s.linkFaults, delay)
	s.onSend = func(sent sentMessage) {
		notice, isNotice := sent.message.(*wire.HistoryNotice)
		delay.senders = slotFilter{isInverted: isNotice && notice.Snapshot != nil && s.now < delay.endTime}
	}
}

// requireWinners follows healFork. It requires that all of winners keep their IDs, and that their history alone goes on, with the jobs of both.
func (s *simulation) requireWinners(winners []*device) {
	s.verifyOneHistory()
	s.runFor(time.Minute)
	if slices.ContainsFunc(winners, func(d *device) bool { return d.isDestroyed }) {
		s.fail("wrong-winner", "a device of the history that must go on has given up its ID")
	}
}

// recoverRemnant cuts off a remnant until the count of the others has fallen, and then lets it abandon some of them.
func (s *simulation) recoverRemnant(deviceCount, remnantCount, abandonedCount int) (others []*device) {
	s.tuning.ShardCount = 4
	s.formMesh(deviceCount)
	remnant, others := s.listDevices()[:remnantCount], s.listDevices()[remnantCount:]
	s.startFork(s.selectDevices(remnant...))
	s.runFor(10 * time.Minute)
	var amendment membership.Amendment
	for _, d := range others[:abandonedCount] {
		amendment.Abandoned = append(amendment.Abandoned, d.id)
	}
	remnant[0].process.amend(amendment)
	if !s.runUntil(time.Minute, func() bool { return remnant[0].isForked }) {
		s.fail("no-progress", "the recovery has decided no view")
	}
	return others
}

// runStalledLoser keeps the snapshots from the side that must move, for longer than any timer of a merge. Meanwhile clients
// submit that side's IDs to the other. None may commit, and each has its first outcome once the snapshots pass.
func runStalledLoser(s *simulation) {
	const stallDuration = 6 * time.Minute
	deviceCount := min(s.options.DeviceCount, 12)
	remnantCount := 1 + s.random.IntN((deviceCount-1)/2)
	others := s.recoverRemnant(deviceCount, remnantCount, deviceCount-remnantCount)
	s.runFor(30 * time.Second)
	jobs := s.submitJobsToSecondHistory(s.listDevices()[0], 3, 8, clientWait, history.StatusCommitted)
	s.commitNewJob(clientWait)
	s.delaySnapshots(stallDuration)
	s.meetSecondHistory(others[0])
	s.runFor(5 * time.Second)
	for endTime := s.now + stallDuration - time.Minute; s.now < endTime; s.runFor(s.random.drawDuration(0, 10*time.Second)) {
		job, d := drawChoice(s.random, jobs...), drawChoice(s.random, others...)
		if answer := s.requestAnswer(d.process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.State >= model.StateSaved {
			s.fail("second-outcome", "%s accepts job %s again while the side that has committed it cannot move", d.name, job.id)
		}
	}
	if stage := others[0].process.core.GetMergeStage(); stage != machine.MergeStalled {
		s.fail("no-progress", "%s reports merge stage %d; expected MergeStalled", others[0].name, stage)
	}
	s.runFor(time.Minute)
	s.requireWinners(others)
}

// runStalledRecords lets the losing side move, and then delays its records for minutes. Meanwhile clients submit its IDs with other inputs.
func runStalledRecords(s *simulation) {
	const stallDuration = 3 * time.Minute
	s.groupSize = 3
	others := s.recoverRemnant(12, 1, 11)
	lone := s.listDevices()[0]
	s.runFor(30 * time.Second)
	jobs := s.submitJobsToSecondHistory(lone, 20, 8, clientWait, history.StatusCommitted)
	s.commitNewJob(clientWait)
	s.linkFaults = append(s.linkFaults, &linkFault{
		senders: s.selectDevices(lone), receivers: allSlots, classes: classPrepare | classAccept | classSyncReply,
		isDelay: true, endTime: s.now + stallDuration,
	})
	endTime := s.now + stallDuration - time.Minute
	s.meetSecondHistory(others[0])
	for s.runFor(5 * time.Second); s.now < endTime; s.runFor(s.random.drawDuration(0, 3*time.Second)) {
		job, d := drawChoice(s.random, jobs...), drawChoice(s.random, others...)
		payload := s.createPayload(job, sharedProgram, 8)
		if answer := s.requestAnswer(d.process, job, payload, clientWait); answer.State >= model.StateSaved && answer.Spec == payload.Spec {
			s.fail("second-outcome", "%s accepts job %s again while a member still has to deliver its outcome", d.name, job.id)
		}
	}
	s.runFor(time.Minute)
	s.requireWinners(others)
}
