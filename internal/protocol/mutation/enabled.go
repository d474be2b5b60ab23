//go:build mutation

package mutation

import "slices"

var removedRules []Rule

// IsRemoved reports whether rule is disabled.
func IsRemoved(rule Rule) bool { return slices.Contains(removedRules, rule) }

// SetRemoved disables exactly rules, in the whole process. No state machine may be running.
func SetRemoved(rules ...Rule) { removedRules = rules }
