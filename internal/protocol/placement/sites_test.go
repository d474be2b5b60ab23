package placement

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestSitesPartitionThePresentMembers(t *testing.T) {
	view := makeView(23, 1)
	memberCount := 0
	for _, site := range view.ListSites() {
		marks := view.MakeSiteMarks([]model.SiteID{site.ID})
		for _, member := range view.Members {
			isInSite := view.FindSiteOfDevice(member.Device).ID == site.ID
			if isInSite != (member.GetSiteID() == site.ID) || isInSite != marks.ContainsDevice(member.Device) {
				t.Errorf("%s: in site %x is %t, marked is %t", member.Address, site.ID, isInSite, marks.ContainsDevice(member.Device))
			}
		}
		memberCount += len(site.Members)
	}
	if siteCount := len(view.ListSites()); siteCount != 5 || memberCount != 23 || view.FindSiteOfDevice(makeMember(23, 1).Device) != nil {
		t.Errorf("%d members in %d sites; expected 23 in 5, and no site for another device", memberCount, siteCount)
	}
}
