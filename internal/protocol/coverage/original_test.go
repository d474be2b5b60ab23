package coverage

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestFormerMemberIsOriginalOnlyInAGapThatItOverlaps(t *testing.T) {
	gap := model.EpochRange{From: 10, To: 15}
	for _, test := range []struct {
		since, last model.Epoch
		expected    bool
	}{{3, 9, false}, {3, 10, true}, {3, 15, true}, {14, 20, true}, {15, 20, false}, {0, 14, true}, {0, 15, false}, {0, 0, false}} {
		source := Source{MemberSince: 30, FormerMemberSince: test.since, FormerMemberEpoch: test.last}
		if actual := source.isOriginal(gap, gap); actual != test.expected {
			t.Errorf("isOriginal is %t for a member from epoch %d to %d; expected %t", actual, test.since, test.last, test.expected)
		}
	}
}
