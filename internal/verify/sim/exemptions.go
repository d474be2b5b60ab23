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
	exemptionNoMajority        = defineExemption("no-majority")
	exemptionDecidersStopped   = defineExemption("deciders-stopped")
	exemptionDecidersCutOff    = defineExemption("deciders-cut-off")
	exemptionNoFieldMajority   = defineExemption("no-field-majority")
	exemptionBareMajority      = defineExemption("bare-majority")
	exemptionNoWorker          = defineExemption("no-worker")
	exemptionShardBlocked      = defineExemption("shard-blocked")
	exemptionBareGroupMajority = defineExemption("bare-group-majority")
	exemptionNoAddress         = defineExemption("no-address")
	exemptionGroupFailed       = defineExemption("group-failed")
	exemptionGivenUp           = defineExemption("given-up")
	exemptionAbandonedReturn   = defineExemption("abandoned-return")
	exemptionForked            = defineExemption("forked")
	exemptionForkedRerun       = defineExemption("forked-rerun")
	exemptionForkedBallot      = defineExemption("forked-ballot")
	exemptionForgottenVersion  = defineExemption("forgotten-version")
	exemptionWithdrawnBallot   = defineExemption("withdrawn-ballot")
	exemptionWithdrawnInput    = defineExemption("withdrawn-input")
	exemptionWithdrawnBlob     = defineExemption("withdrawn-blob")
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

// lacksViewMajority reports whether e applies only if at most half of a view is reachable.
func (e Exemption) lacksViewMajority() bool {
	return e == exemptionNoMajority || e == exemptionDecidersStopped || e == exemptionDecidersCutOff
}
