package placement

import (
	"cmp"
	"maps"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Site holds the present members with one model.SiteID.
type Site struct {
	ID      model.SiteID
	Members []*model.Member // sorted by Device
}

// ListSites returns the sites with a present member, sorted by ID. The result is immutable.
func (v *View) ListSites() []Site {
	l := v.layout
	l.sitesOnce.Do(func() {
		members := make(map[model.SiteID][]*model.Member)
		for _, member := range v.ListPresentMembers() {
			id := member.GetSiteID()
			members[id] = append(members[id], member)
		}
		for _, id := range slices.Sorted(maps.Keys(members)) {
			l.sites = append(l.sites, Site{id, members[id]})
		}
	})
	return l.sites
}

// FindSite returns the site with id, or nil if it has no present member.
func (v *View) FindSite(id model.SiteID) *Site {
	sites := v.ListSites()
	index, isFound := slices.BinarySearchFunc(sites, id, func(site Site, id model.SiteID) int { return cmp.Compare(site.ID, id) })
	if !isFound {
		return nil
	}
	return &sites[index]
}

// FindSiteOfDevice returns the site of device, or nil if that is no present member.
func (v *View) FindSiteOfDevice(device model.DeviceID) *Site {
	if member := v.FindPresentMember(device); member != nil {
		return v.FindSite(member.GetSiteID())
	}
	return nil
}

// MakeSiteMarks returns the device marks of all present members of the sites with ids.
func (v *View) MakeSiteMarks(ids []model.SiteID) model.Marks {
	var marks []model.Mark
	for _, site := range v.ListSites() {
		if slices.Contains(ids, site.ID) {
			for _, member := range site.Members {
				marks = append(marks, model.MakeDeviceMark(member.Device))
			}
		}
	}
	return model.NormalizeMarks(marks)
}
