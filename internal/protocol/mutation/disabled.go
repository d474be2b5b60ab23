//go:build !mutation

package mutation

// IsRemoved is always false in this build.
func IsRemoved(Rule) bool { return false }
