package model

// runningMajorityTag is the extension of a Decision for IsByRunningMajority. It has no value.
const runningMajorityTag ExtensionTag = 18

// SetByRunningMajority records that a majority of running processes has accepted the change.
func (d *Decision) SetByRunningMajority() {
	d.Extensions = d.Extensions.WithField(runningMajorityTag, "")
}

// IsByRunningMajority reports whether the decision is known to trust no restarted disk. No history
// has then confirmed a write in the closed epoch that its marks omit. A leader of 0.2.0 does not record that.
func (d *Decision) IsByRunningMajority() bool {
	_, isSet := d.Extensions.Decode()[runningMajorityTag]
	return isSet
}
