//go:build mutation

package sim

import "cepheid.example/ceres/internal/mutation"

// RedundantRules holds the rules whose removal no schedule can expose, each with the mechanism that masks it.
var RedundantRules = map[mutation.Rule]string{
	mutation.AcceptChecksInterval: "a reply carries the acceptor's epoch, so the proposer installs that view and abandons its ballot (J6) before it counts the reply",
}

// Catch is a seed that fails without a rule and passes with it.
type Catch struct {
	Seed    uint64
	Failure *Failure
}

// FindCatch removes rule, and returns the lowest of seedCount seeds that breaks
// a safety check because of that, or nil. No other simulation may be running.
func FindCatch(rule mutation.Rule, options Options, seedCount uint64, workerCount int) (*Catch, error) {
	for endSeed := options.Seed + seedCount; options.Seed < endSeed; options.Seed++ {
		var first *Catch
		mutation.Remove(rule)
		err := Search(options, endSeed-options.Seed, workerCount, func(seed uint64, result *Result) bool {
			if result.Failure != nil && result.Failure.IsSafetyViolation() && (first == nil || seed < first.Seed) {
				first = &Catch{seed, result.Failure}
			}
			return first == nil
		})
		mutation.Restore()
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
