package coverage

import (
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// Each character of members describes one member of the group of the last closed epoch:
//
//	o  original process    r  restarted         c  restarted, with a claim    k  known copy
//	e  merged too early    d  dropped its copy  p  present, but not merged    -  missing
func makeEvidence(members string) *Evidence {
	const epoch = machinetest.Epoch
	snapshot, epochs := machinetest.MakeSnapshot(len(members)+1, len(members)+1, len(members)), model.EpochRange{From: epoch - 1, To: epoch}
	all, gap := snapshot.Members, model.PastInterval{EpochRange: epochs}
	e := &Evidence{Own: Source{Device: all[0].Device, Epoch: epoch}}
	snapshot.Members = slices.Clone(all[:1])
	for index, kind := range members {
		member := all[index+1]
		gap.Devices = append(gap.Devices, member.Device)
		source := Source{Device: member.Device, Epoch: epoch, MemberSince: epoch}
		switch kind {
		case 'o':
			source.MemberSince = 1
		case 'c':
			source.Claims = model.EpochSet{epochs}
		case 'k':
			source.RestoredBefore = epoch
		case 'e':
			source.MemberSince, source.Epoch = 1, epoch-1
		case 'd':
			source.MemberSince, source.DroppedBefore = 1, epoch
		}
		if kind != '-' {
			snapshot.Members = append(snapshot.Members, member)
		}
		if kind != '-' && kind != 'p' {
			e.Merged = append(e.Merged, source)
		}
	}
	e.View, e.Gaps = placement.BuildView(snapshot, 1), []model.PastInterval{gap}
	return e
}

func TestC3SourcesThatCoverAnEpoch(t *testing.T) {
	for members, expected := range map[string]bool{
		"oooo---": true, "ooooppp": true, "ooo----": false, "oooe---": false, "oood---": false,
		"ooor---": false, "ooorr--": true, "rrrrr--": true, "rrrrrp-": false, "rrrrk--": false, "rrrrkkk": true,
		"cc-----": true, "crrr---": false, "ccp----": false, "ccd----": true,
	} {
		if actual := len(makeEvidence(members).FindCoveredEpochs(0)) > 0; actual != expected {
			t.Errorf("%s covers the epoch: %t; expected %t", members, actual, expected)
		}
	}
}

func TestC3SkipsOnlyAMinorityAfterTheTimeout(t *testing.T) {
	for members, expected := range map[string]bool{"ccppp--": true, "ccpppp-": false} {
		e := makeEvidence(members)
		e.HasTimedOut = true
		if actual := len(e.FindCoveredEpochs(0)) > 0; actual != expected {
			t.Errorf("%s covers the epoch: %t; expected %t", members, actual, expected)
		}
	}
}

func TestRecoveryWeakensC3(t *testing.T) {
	for _, test := range []struct {
		members            string
		isSevere, expected bool
	}{
		{"rrrr---", false, true}, {"kkkk---", false, true}, {"c------", false, true}, {"rrr----", false, false},
		{"r------", true, true}, {"rp-----", true, false},
	} {
		e := makeEvidence(test.members)
		e.View.Policy.TrustedBefore = machinetest.Epoch
		if test.isSevere {
			e.View.Policy.AbandonedDevices = e.Gaps[0].Devices[len(test.members)-strings.Count(test.members, "-"):]
		}
		if actual := len(e.FindCoveredEpochs(machinetest.Epoch)) > 0; actual != test.expected {
			t.Errorf("%+v covers the epoch: %t", test, actual)
		}
	}
}
