package node

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// readCPUQuota returns the cores that the cgroups of this process allow it, or infinity without a readable quota.
func readCPUQuota() float64 {
	self, err := procfs.Self()
	if err != nil {
		return math.Inf(1)
	}
	groups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	return findCPUQuota(groups, mounts)
}

// findCPUQuota returns the lowest quota of groups and of their ancestors within mounts.
func findCPUQuota(groups []procfs.Cgroup, mounts []*procfs.MountInfo) float64 {
	quota := math.Inf(1)
	for _, mount := range mounts {
		_, hasController := mount.SuperOptions["cpu"]
		for _, group := range groups {
			isVersion1 := mount.FSType == "cgroup" && hasController && slices.Contains(group.Controllers, "cpu")
			isVersion2 := mount.FSType == "cgroup2" && group.HierarchyID == 0
			path, err := filepath.Rel(mount.Root, group.Path)
			if !isVersion1 && !isVersion2 || err != nil || !filepath.IsLocal(path) {
				continue
			}
			for ; path != "."; path = filepath.Dir(path) {
				quota = min(quota, readCgroupQuota(filepath.Join(mount.MountPoint, path)))
			}
			quota = min(quota, readCgroupQuota(mount.MountPoint))
		}
	}
	return quota
}

// readCgroupQuota reads the files of either cgroup version. They hold "max" or -1 without a quota.
func readCgroupQuota(directory string) float64 {
	var text []byte
	for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
		content, _ := os.ReadFile(filepath.Join(directory, name)) // Each version lacks the other's files.
		text = append(text, content...)
	}
	var quota, period float64
	if _, err := fmt.Sscan(string(text), &quota, &period); err != nil || quota <= 0 || period <= 0 {
		return math.Inf(1)
	}
	return quota / period
}
