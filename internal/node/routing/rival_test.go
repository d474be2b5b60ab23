package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

type cloneCounter struct {
	recorder
	reportCount int
}

func (h *cloneCounter) ReportClone() { h.reportCount++ }

// countCloneReports gives an unlisted process roundCount advertisements of the listed one, interval apart.
// getSequence returns the number of each from its index and the process's own number.
func countCloneReports(roundCount int, interval time.Duration, getSequence func(index, own uint64) uint64) int {
	host, listed := &cloneCounter{}, makeMember(1)
	self := *listed
	self.Incarnation = 0x9e3779b97f4a7c15
	router := New(self, host, rand.New(rand.NewPCG(1, 2)))
	router.SetMembers([]*model.Member{listed, makeMember(2)}, startTime)
	router.MarkClosed(startTime)
	for index := range roundCount {
		now := startTime + time.Duration(index)*interval
		rival := &advertisement{origin: router.id, incarnation: listed.Incarnation, sequence: getSequence(uint64(index), router.publisher.sequence)}
		router.applyUpdate(update{rival, now + memberLifetime}, 0, now)
		router.Advance(now)
	}
	return host.reportCount
}

func getNextSequence(_, own uint64) uint64 { return own + 1 }

// Two processes that share one neighbor share its link too, and may see only each other's renewals.
func TestCloneIsReportedAfterASlowExchange(t *testing.T) {
	if count := countCloneReports(3, nonmemberLifetime/3, getNextSequence); count != 1 {
		t.Errorf("the router has reported a clone %d times; expected 1", count)
	}
}

func TestCloneIsNotReportedWithinRivalPeriod(t *testing.T) {
	if count := countCloneReports(10, rivalPeriod/10, getNextSequence); count != 0 {
		t.Errorf("the router has reported a clone %d times; expected 0", count)
	}
}

func TestAdvertisementsOfADeadProcessAreNoClone(t *testing.T) {
	for _, step := range []uint64{10, 1 << 33} { // The dead process may have skipped to markers of its own.
		if count := countCloneReports(30, time.Second, func(index, _ uint64) uint64 { return (index + 1) * step }); count != 0 {
			t.Errorf("sequence numbers %d apart: the router has reported a clone %d times; expected 0", step, count)
		}
	}
}
