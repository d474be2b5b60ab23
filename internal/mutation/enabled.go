//go:build mutation

package mutation

var removedRule Rule

// IsRemoved reports whether rule is the removed one.
func IsRemoved(rule Rule) bool { return rule == removedRule }

// Remove disables rule in the whole process. No state machine may be running.
func Remove(rule Rule) { removedRule = rule }

// Restore enables all rules.
func Restore() { removedRule = "" }
