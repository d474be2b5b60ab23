package placement

import (
	"encoding/hex"
	"testing"

	"cepheid.example/ceres/internal/protocol/wire"
)

// Release 0.1.0 wrote these: view 2 with three members, and a decision that makes one absent and resets the peak size.
const (
	format1Snapshot = "0252d7fa3420e0bd51c6b89b6df6bb05d7e6707b7450db8f6b9ab8ab44b9d5d4b503030308e00266fff0aacc66687aadf862bd770000000000000000" +
		"00000000000000000000000000000000000000000000000001000000002c34ce1df23b838c66687aadf862bd770000000000000000000000000000000000000000" +
		"0000000000000000000000000100000000975674ca0764217866687aadf862bd7700000000000000000000000000000000000000000000000000000000000000000100000000000000000000029e84faafd0fc887ebdc183a1a3ffb529020000"
	format1Decision = "bdc183a1a3ffb5290001975674ca0764217866687aadf862bd770000000000000000000000000000000000000000000000000000000000000000010000000100010000"
	format1NextHash = 0x7e6520335bcd71
)

func decodeHex[T any](t *testing.T, format wire.Format[T], text string) *T {
	t.Helper()
	data, _ := hex.DecodeString(text)
	value, err := format.Decode(data)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// Devices replay their decisions from different checkpoints, so another hash would be a false fork.
func TestViewsOfDiskFormat1KeepTheirHashes(t *testing.T) {
	view := BuildView(decodeHex(t, wire.SnapshotFormat, format1Snapshot), 2)
	decision := decodeHex(t, wire.DecisionFormat, format1Decision)
	next := view.ApplyChange(decision.Change)
	if decision.ParentHash != view.GetShortHash() || next.GetShortHash() != format1NextHash {
		t.Errorf("the hashes are %x and %x; expected %x and %x", view.GetShortHash(), next.GetShortHash(), decision.ParentHash, uint64(format1NextHash))
	}
	if next.Epoch != 3 || len(next.Members) != 3 || next.PresentCount != 2 {
		t.Errorf("view %d has %d of %d members present; expected view 3 with 2 of 3", next.Epoch, next.PresentCount, len(next.Members))
	}
}

// Disk format 2 has these: view 3 with five members, one absent, after a peak of seven, and a decision that makes another absent.
const (
	format2Snapshot = "000302f01ca2fc6371c44b15f9fdf3fb139531f962e480f8350b93f5c4267649a04303c801070707070707070707070707070000000000000000000000000000000000000000" +
		"00000005010000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010000000002000000000000000000000000" +
		"00000000000000000000000000000000000000000000000000000000000000000000000100000000030000000000000000000000000000000000000000000000000000000000" +
		"00000000000000000000000000000000000001000000000400000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000" +
		"000100000000050000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000010000000300000000000000020000"
	format2Decision = "f1c6f197ca83bc010000000c01040000000000000000000000000000000000"
	format2NextHash = 0xdc2c89fefd66f4
)

func TestViewsOfDiskFormat2KeepTheirHashesAndMajorities(t *testing.T) {
	view := BuildView(decodeHex(t, wire.SnapshotFormat, format2Snapshot), 2)
	next := view.ApplyChange(decodeHex(t, wire.DecisionFormat, format2Decision).Change)
	if next.GetShortHash() != format2NextHash || len(next.Members) != 5 || next.PresentCount != 3 {
		t.Errorf("view %x has %d of %d members present; expected view %x with 3 of 5", next.GetShortHash(), next.PresentCount, len(next.Members), uint64(format2NextHash))
	}
	if view.FieldSize != 5 || next.FieldSize != 5 {
		t.Errorf("the field sizes are %d and %d; expected 5", view.FieldSize, next.FieldSize)
	}
}
