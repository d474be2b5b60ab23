package fork

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// makeRevokingHistory returns a history that has revoked the key of clone by naming the IDs in named.
func makeRevokingHistory(clone *model.Member, named ...model.DeviceID) *otherHistory {
	notice := &wire.HistoryNotice{RevokedKeys: []model.KeyFingerprint{clone.Device.GetKeyFingerprint()}, RevokedDevices: named}
	return &otherHistory{HistoryNotice: notice, forkID: 1}
}

func (s *script) adoptsRevocations(other *otherHistory) bool {
	return s.guard.mergePolicy(&s.Env.View.Policy, other) != nil
}

func (s *script) removeMember(member *model.Member, fieldSizeLimit uint32) {
	change := &model.ViewChange{Removed: []model.DeviceID{member.Device}, FieldSizeLimit: fieldSizeLimit}
	previous := s.Env.View
	s.Env.View = previous.ApplyChange(change)
	s.guard.OnViewInstalled(previous)
}

// A missing ID with the revoked key is usually a former ID of the named device, which can never leave.
func TestV7MergeAwaitsOnlyUnnamedClones(t *testing.T) {
	s := newScript(machinetest.MakeSnapshot(7, 7, 3))
	clone := s.Env.View.Members[6]
	original := model.DeriveDeviceID(clone.Key, 1)
	for _, state := range []string{"member", "missing"} {
		for _, test := range []struct {
			named    []model.DeviceID
			expected bool
		}{{nil, true}, {[]model.DeviceID{original}, state == "missing"}, {[]model.DeviceID{original, clone.Device}, true}} {
			if actual := s.adoptsRevocations(makeRevokingHistory(clone, test.named...)); actual != test.expected {
				t.Errorf("%s clone, named IDs %v: the revocation is adopted: %t; expected %t", state, test.named, actual, test.expected)
			}
		}
		if state == "member" {
			s.removeMember(clone, 7)
		}
	}
}

// The view does not record whether a missing ID is a clone that is off, or a former ID of the named device.
func TestKnownBugMergeShutsOutACloneThatIsOff(t *testing.T) {
	s := newScript(machinetest.MakeSnapshot(7, 7, 3))
	clone := s.Env.View.Members[6]
	s.removeMember(clone, 7)
	var violation error
	if s.adoptsRevocations(makeRevokingHistory(clone, model.DeriveDeviceID(clone.Key, 1))) {
		violation = errors.New("the revocation is adopted although it does not name a missing clone")
	}
	knownbug.Expect(t, violation)
}

func TestV7MergeAwaitsTheHandoverOfTheLastClone(t *testing.T) {
	s := newScript(machinetest.MakeSnapshot(7, 7, 3))
	clone := s.Env.View.Members[6]
	other := makeRevokingHistory(clone, model.DeriveDeviceID(clone.Key, 1))
	s.guard.ObserveRefusal()
	s.removeMember(clone, 6)
	s.RunFor(10 * time.Second)
	if s.adoptsRevocations(other) {
		t.Error("the revocation is adopted 10 s after the clone has left; expected a wait")
	}
	s.RunFor(10 * time.Second)
	if !s.adoptsRevocations(other) {
		t.Error("the revocation is not adopted 20 s after the clone has left")
	}
}

func TestV7MergeAwaitsACloneThatRestarts(t *testing.T) {
	s := newScript(machinetest.MakeSnapshot(7, 7, 3))
	clone := s.Env.View.Members[6]
	other := makeRevokingHistory(clone, model.DeriveDeviceID(clone.Key, 1))
	s.guard.ObserveRefusal()
	s.removeMember(clone, 7)
	s.RunFor(110 * time.Second)
	if s.adoptsRevocations(other) {
		t.Error("the revocation is adopted 110 s after the clone has stopped; expected a wait")
	}
	s.RunFor(20 * time.Second)
	if !s.adoptsRevocations(other) {
		t.Error("the revocation is not adopted 130 s after the clone has stopped")
	}
}
