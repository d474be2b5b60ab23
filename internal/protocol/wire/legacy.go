package wire

import "cepheid.example/ceres/internal/protocol/model"

// This file decodes the layouts that only stores of formats 1 to 3 have. Nothing encodes them.

// format2PeakCount is the number of integers in the peak history of store format 2.
const format2PeakCount = 37

// decodeLegacyMembers skips the peakCount integers that precede the members in store formats 1 and 2.
// Every listed member counts toward the field size.
func decodeLegacyMembers(c *coder, peakCount int, snapshot *model.Snapshot) {
	for range peakCount {
		codeUint(c, new(uint64))
	}
	codeSnapshotMembers(c, snapshot)
	snapshot.Peaks = model.PeakMemberCounts{}.Advance(0, len(snapshot.Members))
}

// decodeFormat1Snapshot skips the hashes of the first views. The restart for the upgrade starts the lineage.
func decodeFormat1Snapshot(c *coder, epoch model.Epoch, snapshot *model.Snapshot) {
	snapshot.Epoch = epoch
	codeSnapshotHeader(c, snapshot)
	decodeLegacyMembers(c, 1, snapshot)
	codeList(c, new([]uint64), codeUint)
	codeList(c, &snapshot.IntervalAges, codeUint)
}

// decodeFormat3ViewState reads Missing and Departed from the field block of the snapshot's policy, where store format 3
// has them. Release 0.2.0 copied those fields into later snapshots, so each holds only for the epoch that it names.
func decodeFormat3ViewState(c *coder, snapshot *model.Snapshot) {
	codeFieldIf(c, 16, false, new(model.MissingDevices), func(c *coder, missing *model.MissingDevices) {
		codeMissingDevices(c, missing)
		if missing.Epoch == snapshot.Epoch && missing.CountDevices() > 0 {
			snapshot.Missing = missing
		}
	})
	codeFieldIf(c, 17, false, new([]model.DeviceID), func(c *coder, devices *[]model.DeviceID) {
		var epoch model.Epoch
		codeUint(c, &epoch)
		codeTrailingList(c, devices, codeDevice)
		if epoch == snapshot.Epoch {
			snapshot.Departed = *devices
		}
	})
}
