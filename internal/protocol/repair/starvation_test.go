package repair

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

// Quorum traffic can fill the uplinks without causing a load limit.
func TestStarvedLinkDoesNotTimeOutForEachPage(t *testing.T) {
	const timeout = 15 * time.Second
	m := newTestMesh(t, 5, 7, func(tuning *machine.Tuning) { tuning.ShardCount = 256 })
	m.fillShards(8, testOutputSize)
	newcomer := m.addDevice()
	m.isSaturated = true
	m.changeView([]*testDevice{newcomer}, nil, nil)
	startTime := m.now
	for m.runFor(time.Second); newcomer.getStatus().UnsyncedShards > 0 && m.now-startTime < 20*timeout; {
		m.runFor(time.Second)
	}
	if duration := m.now - startTime; duration > timeout {
		t.Errorf("the catch-up took %v; expected at most %v", duration, timeout)
	}
}
