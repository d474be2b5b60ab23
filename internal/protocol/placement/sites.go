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
	// RemoteCount of them are remote.
	RemoteCount int
}

// ListSites returns the sites with a present member, sorted by ID. The result is immutable.
func (v *View) ListSites() []Site {
	l := v.layout
	l.sitesOnce.Do(func() {
		// The members of a site are adjacent in the layout, so only the first one's address is parsed.
		var ids []model.SiteID
		var sizes []int
		numbers := make([]int32, len(v.Members)) // by member index; an index into ids
		for position := range l.sorted {
			entry := &l.sorted[position]
			if position == 0 || !entry.key.isInSiteOf(&l.sorted[position-1].key) {
				ids, sizes = append(ids, v.Members[entry.index].GetSiteID()), append(sizes, 0)
			}
			numbers[entry.index] = int32(len(ids) - 1)
			sizes[len(ids)-1]++
		}
		sites := make(map[model.SiteID]*Site, len(ids))
		sitesByNumber := make([]*Site, len(ids))
		for number, id := range ids {
			if sites[id] == nil {
				sites[id] = &Site{ID: id, Members: make([]*model.Member, 0, sizes[number])}
			}
			sitesByNumber[number] = sites[id]
		}
		for index, member := range v.Members {
			if site := sitesByNumber[numbers[index]]; v.PresentCount == len(v.Members) || !member.IsAbsent() {
				site.Members = append(site.Members, member)
				if v.RemoteCount > 0 && member.IsRemote {
					site.RemoteCount++
				}
			}
		}
		for _, id := range slices.Sorted(maps.Keys(sites)) {
			if len(sites[id].Members) > 0 {
				l.sites = append(l.sites, *sites[id])
			}
		}
		l.medianSiteSize = computeMedianSize(l.sites, v.PresentCount)
	})
	return l.sites
}

func computeMedianSize(sites []Site, memberCount int) int {
	sizes := make([]int, len(sites))
	for index, site := range sites {
		sizes[index] = len(site.Members)
	}
	slices.Sort(sizes)
	count := 0
	for _, size := range sizes {
		count += size
		if 2*count >= memberCount {
			return size
		}
	}
	return 0
}

// GetMedianSiteSize returns the least size that the sites of half of the present members do not exceed.
func (v *View) GetMedianSiteSize() int {
	v.ListSites()
	return v.layout.medianSiteSize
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
