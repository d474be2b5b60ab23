package placement

import "cepheid.example/ceres/internal/protocol/model"

// Members are sorted by their random IDs, so a rotation by the view's hash is a
// per-epoch random order that costs nothing to compute.
func (v *View) getFirstRankIndex() int { return int(v.GetShortHash() % uint64(len(v.Members))) }

// GetRank returns the position of the member at index in the order in which members take over shared duties.
func (v *View) GetRank(index int) int {
	return (index - v.getFirstRankIndex() + len(v.Members)) % len(v.Members)
}

// GetMemberByRank is the inverse of GetRank. The rank wraps around.
func (v *View) GetMemberByRank(rank int) *model.Member {
	return v.Members[(v.getFirstRankIndex()+rank)%len(v.Members)]
}
