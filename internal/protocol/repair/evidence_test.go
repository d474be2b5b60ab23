package repair

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestRestartedMinorityOfAGroupResumesWithTwoUnmarkedDisks(t *testing.T) {
	for name, test := range map[string]struct {
		returnCount, markedCount, copyCount int
		isTrusted, expected                 bool
	}{
		"two unmarked":             {returnCount: 2, expected: true},
		"one marked of three":      {returnCount: 3, markedCount: 1, expected: true},
		"one unmarked":             {returnCount: 4, markedCount: 3},
		"one unmarked and trusted": {returnCount: 2, markedCount: 1, isTrusted: true, expected: true},
		"all marked":               {returnCount: 4, markedCount: 4},
		"all marked and trusted":   {returnCount: 4, markedCount: 4, isTrusted: true, expected: true},
		"five marked":              {returnCount: 5, markedCount: 5, expected: true},
		"copies":                   {returnCount: 6, copyCount: 5},
		"copies and trusted":       {returnCount: 6, copyCount: 6, isTrusted: true, expected: true},
	} {
		m := newTestMesh(t, 7, 7, nil)
		id, returned, lost := ledgertest.ListJobIDs(0, 1)[0], m.devices[:test.returnCount], m.devices[test.returnCount:]
		returned[test.returnCount-1].storeRecord(ledgertest.MakeCommitted(id, 0, 10))
		for index, d := range returned {
			d.restartProcess()
			if index < test.copyCount {
				d.env.RestoredBefore = m.view.Epoch + 1
			}
		}
		m.changeView(returned, lost, returned[:test.markedCount])
		if test.isTrusted {
			m.changePolicy(model.Policy{TrustedBefore: m.view.Epoch + 1})
		}
		m.runFor(3 * blockedAfter)
		for _, d := range returned {
			if d.IsVoter(0) != test.expected || !d.hasCommitted(id) {
				t.Errorf("%s: a device is a voter: %t, and has the record: %t; expected %t and true", name, d.IsVoter(0), d.hasCommitted(id), test.expected)
			}
		}
	}
}

// The founder is the whole group of epoch 1, and returns with an undetected image from before the write.
func TestOldImageOfTheFounderDoesNotCoverItsEpochAlone(t *testing.T) {
	m := newTestMesh(t, 1, 3, nil)
	founder, firstView, id := m.devices[0], m.view, ledgertest.ListJobIDs(0, 1)[0]
	founder.storeRecord(ledgertest.MakeCommitted(id, 0, 10))
	joiner := m.addDevice()
	m.changeView([]*testDevice{joiner}, nil, nil)
	m.runUntilSynced()

	secondView := m.view
	founder.storage, m.view = ledgertest.NewStorage(), firstView
	founder.restartProcess()
	m.view = secondView
	founder.installView(&model.Decision{Change: &model.ViewChange{}})
	m.changeView([]*testDevice{founder}, nil, nil)
	for deadline := m.now + blockedAfter; founder.GetCoverage(0).GetPrefixEnd() < 2 && m.now < deadline; {
		m.step()
	}
	if end := founder.GetCoverage(0).GetPrefixEnd(); end < 2 || !founder.hasCommitted(id) {
		t.Errorf("the founder covers the epochs before %d, and has the record: %t; expected at least 2 and true", end, founder.hasCommitted(id))
	}
}
