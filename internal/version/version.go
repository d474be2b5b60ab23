// Package version names this build of Ceres.
package version

import (
	"regexp"
	"runtime/debug"
)

// release is set by scripts/release.sh.
var release string

// pseudoVersionPattern matches the module version of an untagged commit.
var pseudoVersionPattern = regexp.MustCompile(`^v.*\d{14}-([0-9a-f]{7})[0-9a-f]{5}`)

// Get returns the release's name, or else the tag or commit that the Go toolchain has recorded.
func Get() string {
	if release != "" {
		return release
	}
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" {
		return shortenModuleVersion(info.Main.Version)
	}
	return "(devel)"
}

// shortenModuleVersion reduces a pseudo-version to its commit, because a view holds the version of every member.
func shortenModuleVersion(moduleVersion string) string {
	return pseudoVersionPattern.ReplaceAllString(moduleVersion, "$1")
}
