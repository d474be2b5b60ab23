package sim

import (
	"reflect"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// messageClass is a set of protocol steps. Link faults and triggers select messages by it.
type messageClass uint32

const (
	classViewTransfer messageClass = 1 << iota
	classJoin
	classHeartbeat
	classViewPrepare
	classViewAccept
	classViewVote
	classBarrierCall
	classBarrierReply
	classPrepare
	classPromise
	classAcceptSaved
	classAcceptDone
	classAccepted
	classConfirmSaved
	classConfirmDone
	classRead
	classReadReply
	classSyncRequest
	classSyncReply
	classHandover
	classOther
	classDecision // no message, but the first installation of a view
	classEnd

	classAll     = classEnd - 1
	classAccept  = classAcceptSaved | classAcceptDone
	classConfirm = classConfirmSaved | classConfirmDone
	classRound   = classHeartbeat | classViewPrepare | classViewAccept | classBarrierCall
)

var classNames = strings.Fields(`view-transfer join heartbeat view-prepare view-accept view-vote barrier-call barrier-reply
	prepare promise accept-saved accept-done accepted confirm-saved confirm-done read read-reply sync-request sync-reply handover other decision`)

func (c messageClass) String() string {
	if c == classAll {
		return "all"
	}
	var names []string
	for index, name := range classNames {
		if c&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

// jobMessageTypes are the messages of single jobs. All others are control traffic.
var jobMessageTypes = []reflect.Type{
	reflect.TypeFor[*wire.Prepare](), reflect.TypeFor[*wire.Promise](), reflect.TypeFor[*wire.Accept](), reflect.TypeFor[*wire.Accepted](),
	reflect.TypeFor[*wire.Refusal](), reflect.TypeFor[*wire.Release](), reflect.TypeFor[*wire.Confirm](), reflect.TypeFor[*wire.Committed](),
	reflect.TypeFor[*wire.ReadRequest](), reflect.TypeFor[*wire.ReadReply](),
	reflect.TypeFor[*wire.Dispatch](), reflect.TypeFor[*wire.DispatchPoll](), reflect.TypeFor[*wire.DispatchStatus](),
}

// classifyMessage returns the class of message and the key of the job that it is about, if any.
func classifyMessage(message wire.Message) (class messageClass, key model.JobKey) {
	switch typed := message.(type) {
	case *wire.RoundRequest:
		return [...]messageClass{
			wire.CallBarrier: classBarrierCall, wire.CallHeartbeat: classHeartbeat, wire.CallPrepare: classViewPrepare, wire.CallAccept: classViewAccept,
		}[typed.Call.Kind], key
	case *wire.RoundReply:
		if typed.Votes.Granted != 0 {
			return classViewVote, key
		}
		return classBarrierReply, key
	case *wire.BarrierRequest, *wire.PresenceRequest, *wire.CatalogPollRequest, *wire.PresencePoll, *wire.SitePoll, *wire.WitnessRequest:
		return classBarrierCall, key
	case *wire.BarrierResult, *wire.BarrierResults, *wire.PresenceReply, *wire.CatalogChangeReply, *wire.CatalogPollResult,
		*wire.PresenceResult, *wire.SiteCount, *wire.SiteMarks, *wire.WitnessReply:
		return classBarrierReply, key
	case *wire.Prepare:
		return classPrepare, typed.Key
	case *wire.Promise:
		return classPromise, typed.Key
	case *wire.Accept:
		if typed.Record.IsDone() {
			return classAcceptDone, model.HashJobID(typed.Record.ID)
		}
		return classAcceptSaved, model.HashJobID(typed.Record.ID)
	case *wire.Accepted:
		return classAccepted, typed.Key
	case *wire.Confirm:
		if typed.Receipt != nil {
			return classConfirmSaved, typed.Key
		}
		return classConfirmDone, typed.Key
	case *wire.Committed:
		return classConfirmDone, model.HashJobID(typed.Record.ID)
	case *wire.ReadRequest:
		return classRead, typed.Key
	case *wire.ReadReply:
		return classReadReply, typed.Key
	case *wire.ViewHint, *wire.ViewRequest, *wire.ViewDecisions, *wire.ViewSnapshot:
		return classViewTransfer, key
	case *wire.Join:
		return classJoin, key
	case *wire.SyncRequest:
		return classSyncRequest, key
	case *wire.SyncReply:
		return classSyncReply, key
	case *wire.HandoverQuery, *wire.HandoverReply, *wire.CheckedHandoverQuery, *wire.CheckedHandoverReply:
		return classHandover, key
	}
	return classOther, key
}

// sentMessage describes a message to the hook simulation.onSend.
type sentMessage struct {
	sender   *device
	receiver *device // nil if no device has the address
	message  wire.Message
	class    messageClass
	job      *trackedJob   // nil if the message is about no job
	record   *model.Record // of an Accept
	// isFirstConfirmation marks the message that first shows a write as confirmed.
	isFirstConfirmation bool
	// isRelayed marks a round's message from a member other than the round's origin.
	isRelayed bool
}

// observeMessage checks the invariants that message bears on, runs the hook, and returns the class.
func (s *simulation) observeMessage(sender *process, receiver *device, message wire.Message) messageClass {
	class, key := classifyMessage(message)
	sent := sentMessage{message: message, sender: sender.device, receiver: receiver, class: class}
	if class&(classAccept|classConfirm) != 0 || s.onSend != nil {
		sent.job = s.jobsByKey[key]
	}
	if accept, isAccept := message.(*wire.Accept); isAccept {
		sent.record = accept.Record
	}
	switch typed := message.(type) {
	case *wire.RoundRequest:
		sent.isRelayed = s.onSend != nil && typed.Origin != 0 && !isMemberAt(sender, int(typed.Origin)-1)
	case *wire.SyncReply:
		sender.device.slot.copies.addReply(typed, receiver != nil && receiver.slot.site != sender.device.slot.site)
	case *wire.BarrierRequest, *wire.PresenceRequest:
		sent.isRelayed = true
	case *wire.Accept, *wire.Confirm, *wire.Committed:
		if sender.device.isForked {
			break
		}
		if job := sent.job; sender.isInWindow {
			sender.runExclusively(func() { s.observeJobMessage(job, message) })
		} else {
			sent.isFirstConfirmation = s.observeJobMessage(job, message)
		}
	}
	if s.onSend != nil {
		s.onSend(sent)
	}
	return class
}

// observeJobMessage tracks the writes of job, and reports whether message is the first to show one as confirmed.
func (s *simulation) observeJobMessage(job *trackedJob, message wire.Message) bool {
	if job != nil && job.isGivenUp {
		return false
	}
	switch typed := message.(type) {
	case *wire.Accept:
		s.observeWrite(job, typed.Record)
	case *wire.Confirm:
		return s.observeConfirmation(job, typed.Ballot, typed.Receipt == nil)
	case *wire.Committed:
		s.observeWrite(job, typed.Record)
		return s.observeConfirmation(job, typed.Record.Ballot, true)
	}
	return false
}

// isMemberAt reports whether the device of p has this index in its installed view.
func isMemberAt(p *process, index int) bool {
	members := p.core.GetView().Members
	return index < len(members) && members[index].Device == p.peer.Device
}
