package tree

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// queueingDeviceTag is the extension of a heartbeat and of its findings that holds the ID of a member
// with unsent sheets in its outbox. Merged findings keep the greatest ID.
const queueingDeviceTag model.ExtensionTag = 1

func encodeQueueingDevice(device model.DeviceID) model.Extensions {
	if device == (model.DeviceID{}) {
		return ""
	}
	return model.ExtensionFields{queueingDeviceTag: string(device[:])}.Encode()
}

func decodeQueueingDevice(extensions model.Extensions) (device model.DeviceID) {
	if extensions != "" {
		copy(device[:], extensions.Decode()[queueingDeviceTag])
	}
	return device
}

// answerRequest returns this device's part of the reply. A heartbeat also exchanges machine.Env.QueueingDevice.
func (t *Tree) answerRequest(request *wire.RoundRequest, bit uint64) (wire.Votes, wire.Findings) {
	votes, findings := t.respond(request, bit)
	if request.Call.Extensions == outboxQuery {
		findings.Extensions = findings.Extensions.Merge(t.describeOutbox())
	}
	if request.Call.Kind != wire.CallHeartbeat {
		return votes, findings
	}
	if request.Call.HasQuorum {
		t.env.QueueingDevice = decodeQueueingDevice(request.Call.Extensions)
	}
	if t.env.HasQueuedSheets {
		findings.Extensions = findings.Extensions.Merge(encodeQueueingDevice(t.env.Self.Device))
	}
	return votes, findings
}

// UpdateQueueingDevice sets the device that the next heartbeats name, from the heartbeat that has ended.
// A present member that has missed it stays named, because a congested mesh loses replies.
func (t *Tree) UpdateQueueingDevice(heartbeat *Round) {
	index, member := t.env.View.FindMember(t.env.QueueingDevice)
	if member == nil || member.IsAbsent() || heartbeat.GetMemberVotes(index).Present != 0 {
		t.env.QueueingDevice = decodeQueueingDevice(heartbeat.Findings.Extensions)
	}
}
