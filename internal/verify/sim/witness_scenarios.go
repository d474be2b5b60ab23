package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// listWitnessDevices returns the witnesses of d in the latest view, which must list it.
func (s *simulation) listWitnessDevices(d *device) []*device {
	view := s.latestView
	index, _ := view.FindMember(d.id)
	var members []*model.Member
	for _, witnessIndex := range view.SelectWitnesses(index).Indexes {
		members = append(members, view.Members[witnessIndex])
	}
	return s.listMemberDevices(members)
}

// writeWithoutMember submits a job through group[1] and withholds it from group[0]. It calls onAnswer at the
// time of the answer. A restart then ends the interval, so that the coverage of group[0] is checked.
func (s *simulation) writeWithoutMember(group []*device, onAnswer func()) {
	s.dropMessages(allSlots, s.selectDevices(group[0]), classPrepare|classAccept|classConfirm)
	job := s.createJob()
	s.sendRequest(group[1].process, job, s.createPayload(job, sharedProgram, 8), clientWait, func(model.Answer) { s.schedule(0, onAnswer) })
	s.runFor(20 * time.Second)
	s.restartDevice(group[1])
	s.runFor(10 * time.Second)
	s.checkDisks()
	s.linkFaults = nil
	s.finishScenario()
}

// runRestoredWitnesses restores old disks of all witnesses of a mark (B5). The seed selects any number
// of images beside a running mesh, or a mass restart with one image or with two known copies.
func runRestoredWitnesses(s *simulation) {
	isMassRestart, isDetected := s.options.Seed%3 != 0, s.options.Seed%3 == 2
	if isMassRestart {
		s.tuning.WitnessCount = int(s.options.Seed % 3)
	}
	group := s.formSingleShardMesh(3)
	witnesses := removeDevices(s.listWitnessDevices(group[0]), group...)
	for _, d := range witnesses {
		s.backUpDevice(d)
	}
	s.writeWithoutMember(group, func() {
		s.withholdVerification(group)
		for _, d := range removeDevices(s.listDevices(), group[0]) {
			if slices.Contains(witnesses, d) {
				s.restoreImage(d, d.backup, isDetected)
			} else if isMassRestart {
				s.crashDevice(d)
				s.startDevice(d)
			}
		}
	})
}

// runSingleWitness lets a request for a mark reach one witness, which stops before it votes (B5).
func runSingleWitness(s *simulation) {
	group := s.formSingleShardMesh(3)
	witnesses := removeDevices(s.listWitnessDevices(group[0]), group...)
	reachedCount := min(1, len(witnesses)) // A flat view has no witnesses.
	s.addLinkFault(&linkFault{senders: s.selectDevices(group[1]), receivers: s.selectDevices(witnesses[reachedCount:]...), classes: classBarrierCall, endTime: s.now + time.Second})
	s.writeWithoutMember(group, func() { s.crashDevices(witnesses[:reachedCount]) })
}

// runDepartedWitness lets the only witness of a mark leave before the epoch that the mark closes (B5).
func runDepartedWitness(s *simulation) {
	s.tuning.WitnessCount = 1
	group := s.formSingleShardMesh(3)
	witnesses := removeDevices(s.listWitnessDevices(group[0]), group...)
	s.writeWithoutMember(group, func() {
		for _, d := range witnesses {
			s.leaveMesh(d.process)
		}
	})
}

// runSealedWitnesses requests a mark after a view has ended the interval, from witnesses that have not installed it (B5).
func runSealedWitnesses(s *simulation) {
	group := s.formSingleShardMesh(3)
	s.onSend = func(sent sentMessage) {
		if sent.class == classDecision {
			s.onSend = nil
			s.addLinkFault(&linkFault{senders: s.selectDevices(sent.sender), receivers: allSlots, classes: classAll, endTime: s.now + time.Second})
		}
	}
	s.leaveMesh(group[2].process)
	s.runUntil(clientTimeout, func() bool { return s.onSend == nil })
	s.writeWithoutMember(group, func() {})
}

// runLateAcceptance delivers an Accept to a member only after a member with a witnessed mark has copied its shard (J4).
func runLateAcceptance(s *simulation) {
	// By markTime the proposer has requested the mark of a member that missed the Prepare, but no other.
	const markTime, acceptDelay = 35 * time.Millisecond, 7 * time.Second
	group := s.formSingleShardMesh(5)
	for range 10 { // The early mark needs a settled round trip estimate.
		job := s.createJob()
		s.requestAnswer(group[1].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
	}
	late, endTime := s.selectDevices(group[2]), s.now+acceptDelay
	s.addLinkFault(&linkFault{senders: allSlots, receivers: late, classes: classAccept, isDelay: true, endTime: endTime})
	s.addLinkFault(&linkFault{senders: late.invert(), receivers: allSlots, classes: classSyncReply, endTime: endTime})
	s.onSend = func(sent sentMessage) {
		if sent.class != classAcceptDone {
			return
		}
		s.onSend = nil
		s.schedule(markTime, func() {
			s.addLinkFault(&linkFault{senders: s.selectDevices(sent.sender), receivers: allSlots, classes: classBarrierCall, endTime: endTime + time.Second})
		})
	}
	s.writeWithoutMember(group, func() {})
}
