package resolver

import (
	"cmp"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// SiteActions maps the decisions about sites and devices that a person can undo to their stored actions.
var SiteActions = map[client.SiteAction]Action{
	client.SiteExpect: ActionExpectSites, client.SiteClose: ActionCloseSites, client.SiteExcuse: ActionExcuseSites,
	client.SiteConfirm: ActionConfirmSites, client.SiteAccept: ActionAccept,
}

// siteList is the effect of the site decisions on one day. Its maps have the keys of sites.
type siteList struct {
	decisions       []client.SiteDecision
	listed, excused map[string]string // to the spelling
	closingDays     map[string]string
	confirmed       map[string]bool // by supply.FoldName
	acceptances     []*Event
}

func (r *Resolution) getSiteList(day string) *siteList {
	if r.siteLists[day] != nil {
		return r.siteLists[day]
	}
	list := &siteList{listed: map[string]string{}, excused: map[string]string{}, closingDays: map[string]string{}, confirmed: map[string]bool{}}
	var events []*Event
	names := map[Action]client.SiteAction{}
	for name, action := range SiteActions {
		names[action] = name
		for _, event := range r.byAction[action] {
			if IsDay(day) && (event.Day == day || event.Day < day && action != ActionExcuseSites && action != ActionAccept) {
				events = append(events, event)
			}
		}
	}
	// Within a day, a closure follows the expectations, because it overrides only those that it has seen.
	isClosure := map[Action]int{ActionCloseSites: 1}
	slices.SortFunc(events, func(left, right *Event) int {
		return cmp.Or(cmp.Compare(left.Day, right.Day), isClosure[left.Action]-isClosure[right.Action], compareIDs(left.ID, right.ID))
	})
	expectations := map[string][]*Event{}
	for _, event := range events {
		decision := client.SiteDecision{ID: event.getKey(), Action: names[event.Action], Day: event.Day, Sites: event.Sites}
		if event.Action == ActionAccept {
			list.acceptances, decision.Devices = append(list.acceptances, event), event.ListAbsentDevices()
		}
		list.decisions = append(list.decisions, decision)
		for _, name := range event.Sites {
			switch site := supply.FoldSite(name); event.Action {
			case ActionExpectSites:
				list.listed[site], expectations[site] = name, append(expectations[site], event)
				delete(list.closingDays, site)
			case ActionCloseSites:
				if slices.ContainsFunc(expectations[site], func(other *Event) bool { return !r.hasSeen(event, other) }) {
					continue
				}
				if list.closingDays[site] = event.Day; event.Day < day {
					delete(list.listed, site)
				}
			case ActionConfirmSites:
				list.confirmed[supply.FoldName(name)] = true
			default:
				list.excused[site] = name
			}
		}
	}
	return list
}

func (r *Resolution) listUnknownSites(s *sheet) []string {
	listed := r.getSiteList(s.day).listed
	if len(listed) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.SiteNames), func(name string) bool {
		site := supply.FoldSite(name)
		return listed[site] != "" || s.replacedSites[site] != nil || slices.ContainsFunc(listReachable(s, (*sheet).listReplaced), func(version *sheet) bool {
			return version.HasSite(site) && r.hasAnswer(version, string(client.QuestionUnknownSite), nil)
		})
	})
}

// expectation is why a site must report.
type expectation struct {
	name, reason    string
	needsStockCount bool
}

// findExpectedSites returns the listed sites, and those that have sent, since they
// were last closed, a stock count on any earlier day or a delivery on the previous one.
func (r *Resolution) findExpectedSites(day string, list *siteList) map[string]expectation {
	expected := map[string]expectation{}
	earlierDays := slices.DeleteFunc(slices.Sorted(maps.Keys(r.daySites)), func(other string) bool { return other >= day })
	for index, earlier := range earlierDays {
		for site, reported := range r.daySites[earlier] {
			isPrevious := index == len(earlierDays)-1
			if earlier > list.closingDays[site] && (reported.HasStockCount || isPrevious && !expected[site].needsStockCount) {
				expected[site] = expectation{reported.Name, "it reported on " + earlier, reported.HasStockCount}
			}
		}
	}
	for site, name := range list.listed {
		expected[site] = expectation{name, "it is on the list of sites", true}
	}
	return expected
}

// addSiteReports compares the sites of the sum's day with the expected ones.
func (r *Resolution) addSiteReports(sum *client.Sum) {
	list := r.getSiteList(sum.Day)
	expected, present, sites := r.findExpectedSites(sum.Day, list), map[string]string{}, map[string]expectation{}
	sum.SiteDecisions = list.decisions
	for site, reported := range r.daySites[sum.Day] {
		present[site], sites[site] = reported.Name, expectation{name: reported.Name}
	}
	var similar map[string][]string
	if len(list.listed) == 0 { // with a list, each other name is asked about
		similar = findSimilarSites(present)
	}
	maps.Copy(sites, expected)
	spellings := r.listSpellings(sum.Sheets)
	isConfirmed := func(name string) bool { return list.confirmed[supply.FoldName(name)] }
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		if reports := compareSpellings(spellings[site], isConfirmed); reports != nil {
			sum.SiteReports = append(sum.SiteReports, reports...)
			continue
		}
		_, hasSheet := present[site]
		_, isExpected := expected[site]
		report := client.SiteReport{Site: sites[site].name, State: client.SiteSilent}
		switch {
		case similar[site] != nil && !isConfirmed(present[site]) && !slices.ContainsFunc(spellings[site], isConfirmed):
			report.State, report.SimilarSite = client.SiteSimilar, present[similar[site][0]]
			report.Reason = "its name resembles " + report.SimilarSite + ", so one site may count twice"
		case !isExpected && len(expected) > 0 && list.closingDays[site] != sum.Day:
			report.State = client.SiteNew
		case r.daySites[sum.Day][site].HasStockCount || hasSheet && !sites[site].needsStockCount:
			report.State = client.SiteReported
		case list.closingDays[site] == sum.Day:
			report.State = client.SiteClosed
		case list.excused[site] != "":
			report.State = client.SiteExcused
		case hasSheet:
			report.Reason = sites[site].reason + ", and has a delivery but no stock count"
		default:
			report.Reason = sites[site].reason + ", and has no sheet"
		}
		sum.SiteReports = append(sum.SiteReports, report)
	}
}

// listSpellings maps the key of each site to the names under which the counted sheets give it separate totals.
func (r *Resolution) listSpellings(states []client.Sheet) map[string][]string {
	spellings, isListed := map[string][]string{}, map[string]bool{}
	r.visitCountedRows(states, func(_ *sheet, row row) {
		if !isListed[row.key.Site] {
			spellings[row.site], isListed[row.key.Site] = append(spellings[row.site], row.Site), true
		}
	})
	return spellings
}

// compareSpellings reports each unconfirmed one of a site's names, if it has several.
func compareSpellings(names []string, isConfirmed func(name string) bool) (reports []client.SiteReport) {
	for index, name := range names {
		if other := names[(index+1)%len(names)]; other != name && !isConfirmed(name) {
			reports = append(reports, client.SiteReport{
				Site: name, State: client.SiteSimilar, SimilarSite: other,
				Reason: "its name differs from " + other + " only in accents or leading zeros, so one site may count twice",
			})
		}
	}
	return reports
}
