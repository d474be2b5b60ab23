package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

func TestCPUQuotaIsTheLowestOfTheCgroupAndItsAncestors(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fileSystem, root string
		files            map[string]string
		expected         float64
	}{
		"version 2":            {"cgroup2", "/", map[string]string{"a/b/cpu.max": "50000 100000\n"}, 0.5},
		"version 2, ancestor":  {"cgroup2", "/", map[string]string{"a/b/cpu.max": "max 100000\n", "a/cpu.max": "150000 100000\n"}, 1.5},
		"version 1, container": {"cgroup", "/a/b", map[string]string{"cpu.cfs_quota_us": "25000\n", "cpu.cfs_period_us": "100000\n"}, 0.25},
		"version 1, no quota":  {"cgroup", "/", map[string]string{"a/b/cpu.cfs_quota_us": "-1\n", "a/b/cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
		"another subtree":      {"cgroup2", "/c", map[string]string{"cpu.max": "50000 100000\n"}, math.Inf(1)},
	} {
		directory := t.TempDir()
		requireNoError(t, os.MkdirAll(filepath.Join(directory, "a", "b"), 0o700))
		for path, content := range test.files {
			requireNoError(t, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o600))
		}
		groups := []procfs.Cgroup{{HierarchyID: 1, Controllers: []string{"cpu"}, Path: "/a/b"}, {Path: "/a/b"}}
		mount := &procfs.MountInfo{FSType: test.fileSystem, Root: test.root, MountPoint: directory, SuperOptions: map[string]string{"cpu": ""}}
		if quota := findCPUQuota(groups, []*procfs.MountInfo{mount}); quota != test.expected {
			t.Errorf("%s: the quota is %v; expected %v", name, quota, test.expected)
		}
	}
}
