package version

import "strconv"

// maxFeatureLevel is the highest feature level of this source. internal/protocol/wire/doc.go says when it rises.
const maxFeatureLevel = 1

// addedLevelCount is empty in a release. TestRollingUpgrade sets it with the linker, to build a later release.
var addedLevelCount string

// GetMaxFeatureLevel returns the highest feature level that this build supports.
func GetMaxFeatureLevel() uint32 {
	count, _ := strconv.ParseUint(addedLevelCount, 10, 8) // 0 if it is empty
	return maxFeatureLevel + uint32(count)
}
