package model

import "testing"

func TestRanksAreOrderedByClassAndThenByTheirFields(t *testing.T) {
	var previous Rank
	for _, class := range []QuorumClass{QuorumMinority, QuorumRestarted, QuorumRunning} {
		for _, rank := range []Rank{{false, 1, 1 << 20}, {false, 1, 1<<56 - 1}, {false, 65535, 0}, {true, 1, 0}, {true, 65535, 1<<56 - 1}} {
			actual := rank.WithClass(class)
			if actual.Compare(previous) <= 0 {
				t.Errorf("%+v in class %d is %+v; expected a rank above %+v", rank, class, actual, previous)
			}
			previous = actual
		}
	}
}
