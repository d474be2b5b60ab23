package sheet

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// siteList is the effect of the site decisions on one day. Its maps have the keys of sites.
type siteList struct {
	decisions       []client.SiteDecision
	listed, excused map[string]string // to the spelling
	closingDays     map[string]string
	acceptsAbsence  bool
}

func (r *Resolution) getSiteList(day string) *siteList {
	if r.siteLists[day] != nil {
		return r.siteLists[day]
	}
	list := &siteList{listed: map[string]string{}, excused: map[string]string{}, closingDays: map[string]string{}}
	r.siteLists[day] = list
	for _, entry := range listEffective(r.records.logs[siteDecisionLog]) {
		action := client.SiteAction(entry.Action)
		if !isDay(day) || entry.Day > day || entry.Day < day && action != client.SiteExpect && action != client.SiteClose {
			continue
		}
		list.decisions = append(list.decisions, client.SiteDecision{ID: entry.Token, Action: action, Day: entry.Day, Sites: entry.Sites})
		list.acceptsAbsence = list.acceptsAbsence || action == client.SiteAccept
		for _, name := range entry.Sites {
			switch site := supply.FoldSite(name); action {
			case client.SiteExpect:
				list.listed[site] = name
				delete(list.closingDays, site)
			case client.SiteClose:
				list.closingDays[site] = entry.Day
				if entry.Day < day {
					delete(list.listed, site)
				}
			default:
				list.excused[site] = name
			}
		}
	}
	return list
}

func (r *Resolution) listUnknownSites(v *version) []string {
	listed := r.getSiteList(v.day).listed
	if len(listed) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(v.siteNames), func(name string) bool {
		site := supply.FoldSite(name)
		return listed[site] != "" || slices.ContainsFunc(v.lineage, func(member *version) bool {
			return member.hasSite(site) && slices.Contains(member.confirmedQuestions, client.QuestionUnknownSite)
		})
	})
}

// presence is what a site has sent on a day, or is expected to.
type presence struct {
	name, day, reason string
	hasStockCount     bool
}

// findLatestSheets returns what each site has sent on its latest day from firstDay to lastDay.
func (r *Resolution) findLatestSheets(firstDay, lastDay string) map[string]presence {
	sites := map[string]presence{}
	for key, claims := range r.claims {
		known, first := sites[key.site], claims[0].sheet
		if isDay(key.scope) && key.scope >= firstDay && key.scope <= lastDay && (key.scope > known.day || key.scope == known.day && !key.isDelivery) {
			index, _ := slices.BinarySearch(first.sites, key.site)
			hasStockCount := !key.isDelivery && slices.ContainsFunc(claims, func(c claim) bool { return c.sheet.deliveryHash == "" })
			sites[key.site] = presence{first.siteNames[index], key.scope, "it reported on " + key.scope, hasStockCount}
		}
	}
	return sites
}

// findPreviousDay returns the latest day before day that has a sheet with totals, or "".
func (r *Resolution) findPreviousDay(day string) (previousDay string) {
	for key := range r.claims {
		if key.scope < day && key.scope > previousDay && isDay(key.scope) {
			previousDay = key.scope
		}
	}
	return previousDay
}

// findExpectedSites returns the listed sites, and those that have reported since they were
// last closed. After a day with only deliveries, a site is expected on just the next day with sheets.
func (r *Resolution) findExpectedSites(day string) map[string]presence {
	list, previousDay := r.getSiteList(day), r.findPreviousDay(day)
	expected := r.findLatestSheets("", previousDay)
	maps.DeleteFunc(expected, func(site string, latest presence) bool {
		return list.closingDays[site] >= latest.day || !latest.hasStockCount && latest.day < previousDay
	})
	for site, name := range list.listed {
		expected[site] = presence{name, day, "it is on the list of sites", true}
	}
	return expected
}

// addSiteReports compares the sites of the sum's day with the expected ones.
func (r *Resolution) addSiteReports(sum *client.Sum, unreachableCount int) {
	list, present, expected := r.getSiteList(sum.Day), r.findLatestSheets(sum.Day, sum.Day), r.findExpectedSites(sum.Day)
	sum.SiteDecisions = list.decisions
	if len(expected) == 0 && !list.acceptsAbsence {
		sum.UnreachableDevices = unreachableCount
	}
	sites := maps.Clone(present)
	maps.Copy(sites, expected)
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		actual, isPresent := present[site]
		_, isExpected := expected[site]
		report := client.SiteReport{Site: sites[site].name, State: client.SiteSilent}
		switch {
		case !isExpected && len(expected) > 0 && list.closingDays[site] != sum.Day:
			report.State = client.SiteNew
		case isPresent && (actual.hasStockCount || !sites[site].hasStockCount):
			report.State = client.SiteReported
		case list.closingDays[site] == sum.Day:
			report.State = client.SiteClosed
		case list.excused[site] != "":
			report.State = client.SiteExcused
		case isPresent:
			report.Reason = sites[site].reason + ", and has a delivery but no stock count"
		default:
			report.Reason = sites[site].reason + ", and has no sheet"
		}
		sum.SiteReports = append(sum.SiteReports, report)
	}
}

// DecideSites appends a decision whose Day is set, unless the log has one with its ID and action. Only an owner may change the list of sites.
func (s *Service) DecideSites(ctx context.Context, decision client.SiteDecision, isOwner bool) (client.SiteDecision, error) {
	needsSites, isAction := map[client.SiteAction]bool{
		client.SiteExpect: true, client.SiteClose: true, client.SiteExcuse: true, client.SiteAccept: false, client.SiteUndo: false,
	}[decision.Action]
	if !isAction || needsSites != (len(decision.Sites) > 0) || slices.Contains(decision.Sites, "") {
		return decision, newError(client.CodeInvalidRequest,
			"action is %q with the sites %q; expected expect, close or excuse with names, or accept or undo without", decision.Action, decision.Sites)
	}
	_, dayErr := FormatDayPrefix(decision.Day)
	entries, err := s.refreshLog(ctx, &s.siteDecisions)
	if dayErr != nil || err != nil {
		return decision, cmp.Or(dayErr, err)
	}
	if decision.Action == client.SiteUndo && !hasToken(entries, decision.ID) {
		return decision, newError(client.CodeNotFound, "no decision about sites has the ID %q", decision.ID)
	}
	decision.ID = cmp.Or(decision.ID, MakeToken())
	entry := record{Action: string(decision.Action), Token: decision.ID, Day: decision.Day, Sites: decision.Sites, index: len(entries)}
	if !isOwner && slices.ContainsFunc(append(entries, entry), func(other record) bool {
		return other.Token == entry.Token && (other.Action == string(client.SiteExpect) || other.Action == string(client.SiteClose))
	}) {
		return decision, newError(client.CodeForbidden, "changing the list of sites needs the node's own token, not a guest token")
	}
	if !hasEntry(entries, entry) {
		_, err = s.appendEntry(ctx, siteDecisionLog, entry, outcomeTimeout)
	}
	return decision, err
}
