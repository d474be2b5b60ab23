package model

// FeatureLevel numbers the sets of rules, formats and built-in programs that a mesh can use (V8).
// A release supports its highest level and the one before.
type FeatureLevel uint32

// FirstFeatureLevel is the first level of wire version 3. Stored data without a level has it too.
const FirstFeatureLevel FeatureLevel = 1

// GetFeatureLevel returns the active level.
func (p *Policy) GetFeatureLevel() FeatureLevel { return max(p.FeatureLevel, FirstFeatureLevel) }

// GetMaxFeatureLevel returns the highest level that the member's release supports.
func (m *Member) GetMaxFeatureLevel() FeatureLevel { return max(m.MaxFeatureLevel, FirstFeatureLevel) }

// SupportsFeatureLevel reports whether the member's release can take part in a view of level.
func (m *Member) SupportsFeatureLevel(level FeatureLevel) bool {
	return level == m.GetMaxFeatureLevel() || level+1 == m.GetMaxFeatureLevel()
}

// ListMembersLackingLevel returns those of members that do not support level.
func ListMembersLackingLevel(members []*Member, level FeatureLevel) (lacking []*Member) {
	for _, member := range members {
		if !member.SupportsFeatureLevel(level) {
			lacking = append(lacking, member)
		}
	}
	return lacking
}
