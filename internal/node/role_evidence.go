package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// A member counts as having been off for the night after longAbsenceFactor times Tuning.StableAge, which is 4 hours by default.
	// That is remembered for absenceMemoryFactor times it, a day.
	longAbsenceFactor, absenceMemoryFactor = 8, 48
	// sampleInterval also spaces the walks of the store's directory.
	sampleInterval = time.Minute
)

// RoleEvidence is what a member has seen that bears on which devices should be members.
type RoleEvidence struct {
	// ReturnedDevices have come back from a long absence within the last day, while this process was running.
	ReturnedDevices []model.DeviceID
	// DistantAddresses, sorted, are those of the attached devices of other sites that use this member.
	DistantAddresses []string
	// HeldSize is the bytes of its records and blobs.
	HeldSize int64
}

// sighting is the latest sample in which a device was a present member of a majority.
type sighting struct {
	incarnation model.Incarnation
	// gapEndedAt is the first sample after a long gap, whose view may still list the previous incarnation.
	seenAt, gapEndedAt, returnedAt time.Time
}

// absenceLog samples the view. Evictions would not show a night: they end with the majority.
type absenceLog map[model.DeviceID]sighting

// addSample returns the members that have lately returned from a long absence.
func (l absenceLog) addSample(members []*model.Member, now time.Time, stableAge time.Duration) (returned []model.DeviceID) {
	maps.DeleteFunc(l, func(_ model.DeviceID, last sighting) bool {
		return now.Sub(last.seenAt) > absenceMemoryFactor*stableAge
	})
	for _, member := range members {
		last, isKnown := l[member.Device]
		if isKnown && now.Sub(last.seenAt) >= longAbsenceFactor*stableAge {
			last.gapEndedAt = now
		}
		if last.incarnation != member.Incarnation && now.Sub(last.gapEndedAt) < longAbsenceFactor*stableAge {
			last.returnedAt = now
		}
		l[member.Device] = sighting{member.Incarnation, now, last.gapEndedAt, last.returnedAt}
		if now.Sub(last.returnedAt) < absenceMemoryFactor*stableAge {
			returned = append(returned, member.Device)
		}
	}
	return returned
}

func (d *driver) runRoleSampling() {
	stableAge, absences := d.node.config.makeTuning().StableAge, absenceLog{}
	var evidence RoleEvidence
	for measuredAt := (time.Time{}); d.context.Err() == nil; d.waitForDelay(min(stableAge, sampleInterval)) {
		if view := d.view.Load(); view != nil && d.gate.HasMajority() {
			evidence.ReturnedDevices = absences.addSample(view.ListPresentMembers(), time.Now(), stableAge)
		}
		if time.Since(measuredAt) >= sampleInterval {
			evidence.HeldSize, measuredAt = d.blobs.GetTotalSize()+sumFileSizes(d.node.directory.GetPath(datadir.StoreName)), time.Now()
		}
		d.roleEvidence.Store(new(evidence))
	}
}

// GetRoleEvidence returns the latest sample, which is zero on an attached device.
func (n *Node) GetRoleEvidence() RoleEvidence {
	evidence := *cmp.Or(n.driver.Load().roleEvidence.Load(), &RoleEvidence{})
	for _, peer := range n.distantDevices.listPeers() {
		evidence.DistantAddresses = append(evidence.DistantAddresses, peer.Address)
	}
	slices.Sort(evidence.DistantAddresses)
	return evidence
}
