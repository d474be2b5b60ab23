package restore

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// auditedOutput holds what a pass has learned about one output.
type auditedOutput struct {
	wire.JobOutput
	// copySites and pendingSites have the site of each copy that exists, and of each that is being fetched.
	copySites, pendingSites []model.SiteID
	// recordedCount counts the members that keep the output with its record.
	recordedCount int
	hasSource     bool
	// supersedingCount counts the members whose committed record of the job, which has jobID, has another output.
	supersedingCount int
	jobID            string
}

// siteQuota applies the site limit of a group to the copies of its outputs, so that the loss of a site destroys no more of them than members.
type siteQuota struct {
	maxSiteMembers int // 0 means no limit
	memberSites    []model.SiteID
}

func makeSiteQuota(view *placement.View, group *placement.Group) siteQuota {
	quota := siteQuota{maxSiteMembers: int(view.Parameters.MaxSiteMembers)}
	for _, member := range group.Members {
		quota.memberSites = append(quota.memberSites, member.GetSiteID())
	}
	return quota
}

// admitsCopy reports whether a copy at site counts in addition to those at sites. A group exceeds the limit if it has too few sites.
func (q *siteQuota) admitsCopy(sites []model.SiteID, site model.SiteID) bool {
	return q.maxSiteMembers == 0 || countSite(sites, site) < max(q.maxSiteMembers, countSite(q.memberSites, site))
}

// countCopies returns the number of sites, without those that exceed the quota.
func (q *siteQuota) countCopies(sites []model.SiteID) (count int) {
	for index, site := range sites {
		if q.admitsCopy(sites[:index], site) {
			count++
		}
	}
	return count
}

func countSite(sites []model.SiteID, site model.SiteID) (count int) {
	for _, other := range sites {
		if other == site {
			count++
		}
	}
	return count
}

// lacksCopies reports whether the existing and pending copies of output fall short of the target.
func (p *auditPass) lacksCopies(output auditedOutput) bool {
	return p.quota.countCopies(slices.Concat(output.copySites, output.pendingSites)) < p.targetCount
}

// needsCopyAt reports whether a device at site should add a copy. It may exceed the quota while there are too few copies in all,
// because no other site may have space.
func (p *auditPass) needsCopyAt(output auditedOutput, site model.SiteID) bool {
	sites := slices.Concat(output.copySites, output.pendingSites)
	return output.hasSource && output.supersedingCount == 0 && p.lacksCopies(output) && (len(sites) < p.targetCount || p.quota.admitsCopy(sites, site))
}
