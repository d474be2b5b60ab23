package scheduler

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestVoteIsRefutedOnlyByTwoOthersAndOnItsPlatform(t *testing.T) {
	right, wrong, third := wire.RunResult{}, wire.RunResult{ExitCode: 1}, wire.RunResult{Output: model.BlobRef{Size: 1}}
	timeLimit := wire.RunResult{Limit: model.LimitTime, IsInconclusive: true}
	for name, test := range map[string]struct {
		platforms []uint32
		results   []wire.RunResult
		expected  []int // indexes of the refuted votes
	}{
		"two that differ":                  {[]uint32{1, 1}, []wire.RunResult{wrong, right}, nil},
		"first outvoted":                   {[]uint32{1, 1, 1}, []wire.RunResult{wrong, right, right}, []int{0}},
		"second outvoted":                  {[]uint32{1, 1, 1}, []wire.RunResult{right, wrong, right}, []int{1}},
		"three that differ":                {[]uint32{1, 1, 1}, []wire.RunResult{wrong, third, right}, nil},
		"two outvoted":                     {[]uint32{1, 1, 1, 1}, []wire.RunResult{wrong, third, right, right}, []int{0, 1}},
		"outvoted by another platform":     {[]uint32{1, 2, 2}, []wire.RunResult{wrong, right, right}, nil},
		"third vote of another platform":   {[]uint32{1, 2, 1}, []wire.RunResult{wrong, right, right}, []int{0}},
		"each platform has its own result": {[]uint32{1, 2, 2, 1}, []wire.RunResult{third, right, right, third}, nil},
		"unknown platforms":                {[]uint32{0, 0, 0}, []wire.RunResult{wrong, right, right}, nil},
		"one time limit":                   {[]uint32{1, 1, 1}, []wire.RunResult{right, timeLimit, right}, nil},
		"a result against two time limits": {[]uint32{1, 1, 1}, []wire.RunResult{right, timeLimit, timeLimit}, nil},
	} {
		var votes []vote
		for index, result := range test.results {
			votes = append(votes, vote{model.DeviceID{byte(index)}, test.platforms[index], result})
		}
		var refuted []int
		for index, v := range votes {
			if v.isRefuted(votes) {
				refuted = append(refuted, index)
			}
		}
		if !slices.Equal(refuted, test.expected) {
			t.Errorf("%s: the votes %v are refuted; expected %v", name, refuted, test.expected)
		}
	}
}

func TestVerifiersAreTheWorkersWithSavePermits(t *testing.T) {
	if getSavePermitsPerWorker(&model.Member{Speed: minVerifierSpeed}) == 0 || getSavePermitsPerWorker(&model.Member{Speed: minVerifierSpeed - 2}) != 0 {
		t.Errorf("save permits do not begin at minVerifierSpeed %d", minVerifierSpeed)
	}
}
