package tree

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// memberReport is a condition for which heartbeats name one member.
type memberReport struct {
	holdsLocally bool
	device       *model.DeviceID
	getField     func(*wire.HeartbeatState) *model.DeviceID
}

func (t *Tree) listMemberReports() [2]memberReport {
	return [2]memberReport{
		{t.env.HasUnlistedJobs, &t.env.DisputingDevice, func(s *wire.HeartbeatState) *model.DeviceID { return &s.DisputingDevice }},
		{t.env.HasUncopiedShard, &t.env.LowDiskDevice, func(s *wire.HeartbeatState) *model.DeviceID { return &s.LowDiskDevice }},
	}
}

// answerRequest returns this device's part of the reply. A heartbeat also exchanges each memberReport.
func (t *Tree) answerRequest(request *wire.RoundRequest, bit uint64) (wire.Votes, wire.Findings) {
	votes, findings := t.respond(request, bit)
	if request.Call.Query != "" {
		findings.Query = t.answerQuery(request.Call.Query)
	}
	if request.Call.Kind != wire.CallHeartbeat {
		return votes, findings
	}
	state := new(findings.State) // A pointer into findings would allocate it for every barrier too.
	for _, report := range t.listMemberReports() {
		if request.Call.HasQuorum {
			*report.device = *report.getField(&request.Call.State)
		}
		if report.holdsLocally {
			*report.getField(state) = t.env.Self.Device
		}
	}
	findings.State = *state
	return votes, findings
}

// UpdateMemberReports sets the devices that the next heartbeats name, from the heartbeat that has ended.
// A present member that has missed it stays named, because a congested mesh loses replies.
func (t *Tree) UpdateMemberReports(heartbeat *Round) {
	for _, report := range t.listMemberReports() {
		index, member := t.env.View.FindMember(*report.device)
		if member == nil || member.IsAbsent() || heartbeat.GetMemberVotes(index).Present != 0 {
			*report.device = *report.getField(&heartbeat.Findings.State)
		}
	}
}
