package sim

// Exemption names a condition under which a check that would fail does not. docs/simulator.md justifies each.
type Exemption string

// Exemptions lists every exemption.
var Exemptions []Exemption

func defineExemption(name string) Exemption {
	Exemptions = append(Exemptions, Exemption(name))
	return Exemption(name)
}

var (
	exemptionMajorityLost = defineExemption("majority-lost")
	exemptionShardBlocked = defineExemption("shard-blocked")
	exemptionNoAddress    = defineExemption("no-address")
	exemptionDiskLost     = defineExemption("disk-lost")
)

// applyExemption returns isApplicable, and records exemption if that is true.
// A check calls it only after it has found what would otherwise be a failure.
func (s *simulation) applyExemption(exemption Exemption, isApplicable bool) bool {
	if isApplicable && !s.statistics.AppliedExemptions[exemption] {
		s.tracef("EXEMPTION %s", exemption)
		s.statistics.AppliedExemptions[exemption] = true
	}
	return isApplicable
}
