package placement

import "cepheid.example/ceres/internal/protocol/model"

// SiteQuota applies the site limit of a group to the copies of its outputs (C9) and of its shard (C11),
// so that the loss of a site destroys no more of them than members. Its methods take the site of each copy.
type SiteQuota struct {
	maxSiteMembers int // 0 means no limit
	memberSites    []model.SiteID
}

// MakeSiteQuota returns the quota of group.
func (v *View) MakeSiteQuota(group *Group) SiteQuota {
	quota := SiteQuota{maxSiteMembers: int(v.Parameters.MaxSiteMembers)}
	for _, member := range group.Members {
		quota.memberSites = append(quota.memberSites, member.GetSiteID())
	}
	return quota
}

// admitsCopy reports whether a copy at site counts in addition to those at sites. A group exceeds the limit if it has too few sites.
func (q *SiteQuota) admitsCopy(sites []model.SiteID, site model.SiteID) bool {
	return q.maxSiteMembers == 0 || countSite(sites, site) < max(q.maxSiteMembers, countSite(q.memberSites, site))
}

// CountCopies returns the number of sites, without those that exceed the quota.
func (q *SiteQuota) CountCopies(sites []model.SiteID) (count int) {
	for index, site := range sites {
		if q.admitsCopy(sites[:index], site) {
			count++
		}
	}
	return count
}

// NeedsCopyAt reports whether a device at site should add a copy to those at sites. It may exceed the quota
// while there are fewer than targetCount copies in all, because no other site may have space.
func (q *SiteQuota) NeedsCopyAt(sites []model.SiteID, site model.SiteID, targetCount int) bool {
	return q.CountCopies(sites) < targetCount && (len(sites) < targetCount || q.admitsCopy(sites, site))
}

func countSite(sites []model.SiteID, site model.SiteID) (count int) {
	for _, other := range sites {
		if other == site {
			count++
		}
	}
	return count
}
