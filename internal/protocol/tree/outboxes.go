package tree

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// These extensions of a heartbeat and of its findings each hold the ID of one member. Merged findings keep the greatest ID.
const (
	queueingDeviceTag  model.ExtensionTag = 1  // machine.Env.QueueingDevice
	disputingDeviceTag model.ExtensionTag = 3  // machine.Env.DisputingDevice
	lowDiskDeviceTag   model.ExtensionTag = 10 // machine.Env.LowDiskDevice
)

// memberReport is a condition for which heartbeats name one member.
type memberReport struct {
	tag          model.ExtensionTag
	holdsLocally bool
	device       *model.DeviceID
}

func (t *Tree) listMemberReports() [3]memberReport {
	return [3]memberReport{
		{queueingDeviceTag, t.env.HasQueuedSheets, &t.env.QueueingDevice},
		{disputingDeviceTag, t.env.HasUnlistedJobs, &t.env.DisputingDevice},
		{lowDiskDeviceTag, t.env.HasUncopiedShard, &t.env.LowDiskDevice},
	}
}

func (r memberReport) encodeDevice(device model.DeviceID) model.Extensions {
	if device == (model.DeviceID{}) {
		return ""
	}
	return model.ExtensionFields{r.tag: string(device[:])}.Encode()
}

func (r memberReport) decodeDevice(extensions model.Extensions) (device model.DeviceID) {
	if extensions != "" {
		copy(device[:], extensions.Decode()[r.tag])
	}
	return device
}

// answerRequest returns this device's part of the reply. A heartbeat also exchanges each memberReport.
func (t *Tree) answerRequest(request *wire.RoundRequest, bit uint64) (wire.Votes, wire.Findings) {
	votes, findings := t.respond(request, bit)
	if request.Call.Extensions == outboxQuery {
		findings.Extensions = findings.Extensions.Merge(t.describeOutbox())
	}
	if request.Call.Kind != wire.CallHeartbeat {
		return votes, findings
	}
	for _, report := range t.listMemberReports() {
		if request.Call.HasQuorum {
			*report.device = report.decodeDevice(request.Call.Extensions)
		}
		if report.holdsLocally {
			findings.Extensions = findings.Extensions.Merge(report.encodeDevice(t.env.Self.Device))
		}
	}
	return votes, findings
}

// UpdateMemberReports sets the devices that the next heartbeats name, from the heartbeat that has ended.
// A present member that has missed it stays named, because a congested mesh loses replies.
func (t *Tree) UpdateMemberReports(heartbeat *Round) {
	for _, report := range t.listMemberReports() {
		index, member := t.env.View.FindMember(*report.device)
		if member == nil || member.IsAbsent() || heartbeat.GetMemberVotes(index).Present != 0 {
			*report.device = report.decodeDevice(heartbeat.Findings.Extensions)
		}
	}
}
