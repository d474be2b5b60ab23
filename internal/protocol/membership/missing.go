package membership

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// missingDevicesTag is the extension of a heartbeat that holds the leader's View.MissingChecksum, and of its findings that holds
// the View.Missing of a member with another checksum. Merged findings keep the longest. A heartbeat omits the checksum of an
// empty list, and so does every heartbeat of an earlier release. A member with a list then replies with an empty value.
const missingDevicesTag model.ExtensionTag = 11

// missingComparison finds members whose View.Missing differs from the leader's, because a snapshot of an
// earlier release has no such list. The next view change gives all members the union.
type missingComparison struct {
	// report is the value of missingDevicesTag in the findings of the last heartbeat, if hasDifference.
	report        string
	hasDifference bool
}

func (c *missingComparison) encodeChecksum(view *placement.View) model.Extensions {
	if view.Missing.CountDevices() == 0 && !c.hasDifference {
		return ""
	}
	return model.ExtensionFields{missingDevicesTag: view.MissingChecksum}.Encode()
}

func (c *missingComparison) recordFindings(findings *wire.Findings) {
	c.report, c.hasDifference = findings.Extensions.Decode()[missingDevicesTag]
}

// reportMissingDevices returns the extension for the reply to heartbeat.
func reportMissingDevices(view *placement.View, heartbeat *wire.Call) model.Extensions {
	checksum, hasChecksum := heartbeat.Extensions.Decode()[missingDevicesTag]
	switch {
	case hasChecksum && checksum != view.MissingChecksum:
		return model.ExtensionFields{missingDevicesTag: string(wire.MissingDevicesFormat.Append(nil, &view.Missing))}.Encode()
	case !hasChecksum && view.Missing.CountDevices() > 0:
		return model.ExtensionFields{missingDevicesTag: ""}.Encode()
	}
	return ""
}
