package export

import (
	"maps"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Causes of a Gap, besides the API's error codes. A shard is listed under one cause.
const (
	// CauseEndedEarly applies to every shard of an export that failed or was interrupted.
	CauseEndedEarly = "ended_early"
	// CauseNoCopy means that no directory has the shard's records of some closed epoch.
	CauseNoCopy = "no_complete_copy"
	// CauseFewCopies means that a majority of the latest group may have written without these directories.
	CauseFewCopies = "too_few_copies"
	// CauseLaterView means that the mesh may have continued in a view that no directory has.
	CauseLaterView = "later_view_possible"
	// CauseFork means that the directories have different histories, or that absent ones may hold jobs of another.
	CauseFork = "fork"
)

// GapSet groups missing shards by their cause. The zero value is empty.
type GapSet struct {
	shards  map[string][]int
	devices map[string]map[string]bool
}

// Add records that shard is missing, and that devices may hold it.
func (s *GapSet) Add(shard int, cause string, devices []string) {
	if s.shards == nil {
		s.shards, s.devices = map[string][]int{}, map[string]map[string]bool{}
	}
	if s.devices[cause] == nil {
		s.devices[cause] = map[string]bool{}
	}
	s.shards[cause] = append(s.shards[cause], shard)
	for _, device := range devices {
		s.devices[cause][device] = true
	}
}

// ListGaps returns one gap for each cause.
func (s *GapSet) ListGaps() (gaps []Gap) {
	for _, cause := range slices.Sorted(maps.Keys(s.shards)) {
		gaps = append(gaps, Gap{
			Cause: cause, Shards: slices.Compact(slices.Sorted(slices.Values(s.shards[cause]))), Devices: slices.Sorted(maps.Keys(s.devices[cause])),
		})
	}
	return gaps
}

// MakeEndedEarlyGaps returns the gaps of an export that did not finish.
func MakeEndedEarlyGaps() []Gap {
	var gaps GapSet
	for shard := range model.ShardCount {
		gaps.Add(shard, CauseEndedEarly, nil)
	}
	return gaps.ListGaps()
}
