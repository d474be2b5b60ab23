//go:build mutation

package sim

import (
	"cmp"

	"cepheid.example/ceres/internal/protocol/mutation"
)

// catchingScenarios names the scenario for a rule whose faults no random run has.
var catchingScenarios = map[mutation.Rule]string{
	mutation.OriginRunsOnlyNewJob:    "guest-of-saved-job",
	mutation.RestartedMarksAll:       "lost-marks",
	mutation.MergeAwaitsPresent:      "several-images",
	mutation.RestoreIsRemembered:     "restarted-backups",
	mutation.RecoveryVerifiesRecords: "late-return",
	mutation.BranchVerifiesRecords:   "restored-snapshots",
	mutation.LevelNeedsAllMembers:    "level-rise",
	mutation.MergeKeepsHigherLevel:   "level-rise",

	mutation.CatalogAwaitsMerge:        "forked-names",
	mutation.CatalogOutlastsHistory:    "forked-names",
	mutation.CatalogPrecedesAdmission:  "forked-names",
	mutation.CatalogKeepsUnordered:     "forked-names",
	mutation.CatalogPollSeesAcceptance: "polled-name",
	mutation.CatalogPollSeesSuccessor:  "polled-name",
	mutation.CatalogPollComparesViews:  "polled-name",
	mutation.CatalogDetachesVersions:   "undecided-name",

	mutation.RecordNeedsFixedRank:       "crossed-moves",
	mutation.FormerIDNeedsLastProcess:   "minority-of-images",
	mutation.NewJobsAwaitLoser:          "stalled-loser",
	mutation.NewJobsAwaitUnmerged:       "stalled-records",
	mutation.PollFollowsRecovery:        "poll-after-recovery",
	mutation.SiteSampleNeedsMargin:      "sampled-sites",
	mutation.MarkNeedsWitnesses:         "single-witness",
	mutation.SealStopsPolls:             "stale-poller",
	mutation.ClosingChecksPreviousView:  "departed-witness",
	mutation.SealStopsWitnesses:         "sealed-witnesses",
	mutation.WitnessMustRun:             "restored-witnesses",
	mutation.RestartedWitnessNeedsExtra: "restored-witnesses",
	mutation.CopyIsNoWitness:            "restored-witnesses",
	mutation.WitnessFollowsAcceptances:  "late-acceptance",
}

// Catch is a seed that fails without a rule and passes with it.
type Catch struct {
	Seed    uint64
	Failure *Failure
}

// FindCatch removes rule, and returns the lowest of seedCount seeds that breaks
// a safety check because of that, or nil. No other simulation may be running.
func FindCatch(rule mutation.Rule, options Options, seedCount uint64, workerCount int) (*Catch, error) {
	defer mutation.SetRemoved()
	options.Scenario = cmp.Or(catchingScenarios[rule], options.Scenario)
	for endSeed := options.Seed + seedCount; options.Seed < endSeed; options.Seed++ {
		var first *Catch
		mutation.SetRemoved(rule)
		err := Search(options, endSeed-options.Seed, workerCount, func(seed uint64, result *Result) bool {
			if result.Failure != nil && result.Failure.IsSafetyViolation() && (first == nil || seed < first.Seed) {
				first = &Catch{seed, result.Failure}
			}
			return first == nil
		})
		mutation.SetRemoved()
		if first == nil {
			return nil, err
		}
		options.Seed = first.Seed
		if intact, err := Run(options); err != nil || intact.Failure == nil {
			return first, err
		}
	}
	return nil, nil
}
