package model

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestEpochSetAgreesWithABitmap(t *testing.T) {
	const limit = 24
	drawRange := rapid.Custom(func(t *rapid.T) EpochRange {
		return EpochRange{Epoch(rapid.IntRange(1, limit).Draw(t, "from")), Epoch(rapid.IntRange(1, limit).Draw(t, "to"))}
	})
	listEpochs := func(set EpochSet) (epochs []Epoch) {
		for _, span := range set {
			for epoch := span.From; epoch < span.To; epoch++ {
				epochs = append(epochs, epoch)
			}
		}
		return epochs
	}
	rapid.Check(t, func(t *rapid.T) {
		var set EpochSet
		var isMember [limit + 1]bool
		for _, added := range rapid.SliceOf(drawRange).Draw(t, "added") {
			set = set.Add(added)
			for epoch := added.From; epoch < added.To; epoch++ {
				isMember[epoch] = true
			}
		}
		bounds := drawRange.Draw(t, "bounds")
		var members, missing []Epoch
		for epoch := Epoch(1); epoch <= limit; epoch++ {
			if isMember[epoch] {
				members = append(members, epoch)
			} else if epoch >= bounds.From && epoch < bounds.To {
				missing = append(missing, epoch)
			}
		}
		if !slices.Equal(listEpochs(set), members) || !slices.Equal(listEpochs(set.FindMissing(bounds)), missing) {
			t.Fatalf("set %v lacks %v of %v; expected members %v and missing %v", set, set.FindMissing(bounds), bounds, members, missing)
		}
		if expected := Epoch(slices.Index(isMember[1:], false) + 1); set.GetPrefixEnd() != expected {
			t.Fatalf("prefix of %v ends at %d; expected %d", set, set.GetPrefixEnd(), expected)
		}
	})
}

func TestMarksAgreeWithATable(t *testing.T) {
	const shardCount = 8
	drawMarks := func(t *rapid.T) (Marks, [shardCount]GroupMask) {
		var table [shardCount]GroupMask
		var marks []Mark
		for range rapid.IntRange(0, 12).Draw(t, "count") {
			mark := Mark{Shard(rapid.IntRange(0, shardCount-1).Draw(t, "shard")), GroupMask(rapid.IntRange(1, 7).Draw(t, "positions"))}
			marks = append(marks, mark)
			table[mark.Shard] |= mark.Positions
		}
		return NormalizeMarks(marks), table
	}
	rapid.Check(t, func(t *rapid.T) {
		left, leftTable := drawMarks(t)
		right, rightTable := drawMarks(t)
		union, difference := left.Union(right), left.Subtract(right)
		for shard := range Shard(shardCount) {
			if union.Get(shard) != leftTable[shard]|rightTable[shard] || difference.Get(shard) != leftTable[shard]&^rightTable[shard] || left.Get(shard) != leftTable[shard] {
				t.Fatalf("shard %d of %v and %v: union %v, difference %v", shard, left, right, union, difference)
			}
		}
	})
}

func TestRecordVersionsAreOrdered(t *testing.T) {
	outcome := &Outcome{}
	ascending := []*Record{
		nil,
		{Ballot: Ballot{Epoch: 1, Round: 9}},
		{Ballot: Ballot{Epoch: 1, Round: 9}, Outcome: outcome},
		{Ballot: Ballot{Epoch: 1, Round: 9, Device: DeviceID{1}}},
		{Ballot: Ballot{Epoch: 1, Round: 10}},
		{Ballot: Ballot{Epoch: 2, Round: 1}},
		{Ballot: Ballot{Epoch: 1, Round: 1}, Outcome: outcome, IsCommitted: true},
	}
	for leftIndex, left := range ascending {
		for rightIndex, right := range ascending {
			if left.Supersedes(right) != (leftIndex > rightIndex) {
				t.Errorf("record %d supersedes record %d: %v", leftIndex, rightIndex, left.Supersedes(right))
			}
		}
	}
}

func TestValidateJobID(t *testing.T) {
	for id, isValid := range map[string]bool{"": false, "\xff": false, strings.Repeat("é", 129): false, strings.Repeat("é", 128): true, "a/b": true} {
		if err := ValidateJobID(id); (err == nil) != isValid {
			t.Errorf("ID %q: error %v; expected valid: %v", id, err, isValid)
		}
	}
}
