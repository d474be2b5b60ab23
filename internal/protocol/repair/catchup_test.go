package repair

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

func TestBlockedShardStateStaysBoundedUnderChurn(t *testing.T) {
	m := newTestMesh(t, 5, 7, nil)
	lasting, survivor := m.devices[0], m.devices[1]
	m.changeView(nil, m.devices[2:], m.devices[:2])
	m.runFor(time.Second)
	previous := survivor
	for range 4 * maxMergedSources {
		added := m.addDevice()
		m.changeView([]*testDevice{added}, []*testDevice{previous}, nil)
		m.runFor(time.Second)
		previous = added
	}
	s := lasting.shards[0]
	if len(s.catchUp.merged) > maxMergedSources || len(s.state.Gaps) != 1 || len(lasting.GetCoverage(0)) != 1 {
		t.Errorf("%d merged sources, %d gaps and coverage %v; expected at most %d, 1 and one range", len(s.catchUp.merged), len(s.state.Gaps), lasting.GetCoverage(0), maxMergedSources)
	}
	if awaited := lasting.ListAwaitedDevices(0); len(awaited) != 3 || slices.Contains(awaited, survivor.env.Self.Device) {
		t.Errorf("the shard awaits %v; expected only the 3 devices whose copies were never merged", awaited)
	}
}

func TestCatchUpSkipsADeadSourceAfterOneTimeout(t *testing.T) {
	for deadIndex := range 3 {
		m := newTestMesh(t, 3, 7, nil)
		newcomer := m.addDevice()
		m.devices = slices.Delete(m.devices, deadIndex, deadIndex+1)
		m.changeView([]*testDevice{newcomer}, nil, nil)
		m.runFor(500 * time.Millisecond)
		if !newcomer.IsVoter(0) {
			t.Errorf("with device %d dead, the newcomer is no voter after %v of simulated time", deadIndex, m.now)
		}
	}
}

// Two of seven members remain, so the five newcomers make copies 3 to 7.
func TestNewcomersOfAGroupHaveDescendingUrgency(t *testing.T) {
	m := newTestMesh(t, 7, 7, nil)
	removed := slices.Clone(m.devices[2:])
	var newcomers []*testDevice
	for range removed {
		newcomers = append(newcomers, m.addDevice())
	}
	m.changeView(newcomers, removed, nil)
	for _, condition := range []string{"unmarked", "marked"} {
		var urgencies []int
		for _, d := range newcomers {
			urgencies = append(urgencies, d.computeUrgency(d.shards[0]))
		}
		slices.Sort(urgencies)
		if expected := []int{1, 2, 3, 4, 5}; !slices.Equal(urgencies, expected) {
			t.Errorf("the %s newcomers have urgencies %v; expected %v", condition, urgencies, expected)
		}
		m.changeView(nil, nil, newcomers)
	}
}

func TestCatchUpFinishesWhileQuorumTrafficFillsTheUplinks(t *testing.T) {
	for _, isLimited := range []bool{true, false} {
		m := newTestMesh(t, 5, 7, func(tuning *machine.Tuning) { tuning.ShardCount = 16 })
		ids := m.fillShards(4, testOutputSize)
		newcomer := m.addDevice()
		m.isSaturated = true
		if isLimited {
			newcomer.env.Congestion.RateLimit = 1
		}
		m.changeView([]*testDevice{newcomer}, nil, nil)
		for m.now < 30*time.Second {
			m.runFor(100 * time.Millisecond)
			if blocked := newcomer.getStatus().BlockedShards; len(blocked) > 0 {
				t.Fatalf("with isLimited %t, shards %v are blocked at %v; expected none", isLimited, blocked, m.now)
			}
		}
		if count := newcomer.getStatus().UnsyncedShards; count > 0 || slices.ContainsFunc(ids, func(id string) bool { return !newcomer.hasCommitted(id) }) {
			t.Errorf("with isLimited %t, %d shards are unsynced or a record is missing; expected a complete copy", isLimited, count)
		}
	}
}
