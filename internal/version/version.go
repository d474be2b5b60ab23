// Package version names this build of Ceres.
package version

import "runtime/debug"

// release is set by scripts/release.sh.
var release string

// Get returns the release's name, or else the module version that the Go toolchain has recorded.
func Get() string {
	if release != "" {
		return release
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
