package model

import "testing"

func TestUnmergedJobsMatchEveryFilterThatSelectsThem(t *testing.T) {
	const id = "ceres/sheets/2027/site"
	var jobs UnmergedJobs
	jobs.AppendJob(HashJobID(id), id)
	for length := range len(id) + 1 {
		if !jobs.MayMatchFilter(&ListFilter{Prefix: id[:length]}) {
			t.Errorf("prefix %q does not match job %q", id[:length], id)
		}
	}
	if !jobs.MayMatchFilter(&ListFilter{Prefix: "other/", Programs: []Digest{{1}}}) {
		t.Error("a filter with programs does not match")
	}
	for _, filter := range []ListFilter{{Prefix: "ceres/shared/"}, {IsProbe: true}} {
		if jobs.MayMatchFilter(&filter) {
			t.Errorf("filter %+v matches job %q", filter, id)
		}
	}
}
