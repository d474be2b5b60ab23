package sheet

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/protocol/model"
)

// siteList is the effect of the site decisions on one day. Its maps have the keys of sites.
type siteList struct {
	decisions          []client.SiteDecision
	listed, excused    map[string]string // to the spelling
	closingDays        map[string]string
	confirmed          map[string]bool // by supply.FoldName
	acceptsAbsence     bool
	acceptedSenders    []string // by formatAcceptance
	acceptedRecoveries []model.Epoch
	// legacyAcceptedSenders holds those of the entries without a Generation, by formatLegacyAcceptance.
	legacyAcceptedSenders []string
}

func (r *Resolution) getSiteList(day string) *siteList {
	if r.siteLists[day] != nil {
		return r.siteLists[day]
	}
	list := &siteList{listed: map[string]string{}, excused: map[string]string{}, closingDays: map[string]string{}, confirmed: map[string]bool{}}
	r.siteLists[day] = list
	entries := listEffective(sortByGeneration(r.records.logs[siteDecisionLog]))
	writeIndexes := make(map[*record]int, len(entries))
	for index, entry := range entries {
		writeIndexes[entry] = index
	}
	slices.SortStableFunc(entries, func(left, right *record) int { return cmp.Compare(left.Day, right.Day) })
	expectations := map[string][]*record{} // by site; each overrides a closure that is earlier by day, or may be earlier in the log
	for _, entry := range entries {
		action := client.SiteAction(entry.Action)
		if !isDay(day) || entry.Day > day || entry.Day < day && (action == client.SiteExcuse || action == client.SiteAccept) {
			continue
		}
		list.decisions = append(list.decisions, client.SiteDecision{ID: entry.Token, Action: action, Day: entry.Day, Sites: entry.Sites})
		list.acceptsAbsence = list.acceptsAbsence || action == client.SiteAccept
		list.acceptedSenders = append(list.acceptedSenders, entry.Others...)
		if entry.Generation == 0 {
			list.legacyAcceptedSenders = append(list.legacyAcceptedSenders, entry.Others...)
		}
		list.acceptedRecoveries = append(list.acceptedRecoveries, entry.RecoveryEpoch)
		for _, name := range entry.Sites {
			switch site := supply.FoldSite(name); action {
			case client.SiteExpect:
				list.listed[site], expectations[site] = name, append(expectations[site], entry)
				delete(list.closingDays, site)
			case client.SiteClose:
				if slices.ContainsFunc(expectations[site], func(other *record) bool {
					return writeIndexes[entry] < writeIndexes[other] || entry.isUnorderedWith(other)
				}) {
					continue
				}
				list.closingDays[site] = entry.Day
				if entry.Day < day {
					delete(list.listed, site)
				}
			case client.SiteConfirm:
				list.confirmed[supply.FoldName(name)] = true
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

// expectation is why a site must report.
type expectation struct {
	name, reason    string
	needsStockCount bool
}

// getSiteName returns the spelling in a sheet of day, which must have one for site.
func (r *Resolution) getSiteName(day, site string) string {
	_, isFound := r.claims[siteKey{scope: day, site: site}]
	first := r.claims[siteKey{scope: day, site: site, isDelivery: !isFound}][0].sheet
	index, _ := slices.BinarySearch(first.sites, site)
	return first.siteNames[index]
}

// hasStockCount ignores a sheet of quantities received, although it was not sent as a delivery.
func (r *Resolution) hasStockCount(day, site string) bool {
	return slices.ContainsFunc(r.claims[siteKey{scope: day, site: site}], func(c claim) bool { return c.sheet.kind != supply.KindReceived })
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

// findExpectedSites returns the listed sites, and those that have sent, since they
// were last closed, a stock count on any earlier day or a delivery on the previous one.
func (r *Resolution) findExpectedSites(day string) map[string]expectation {
	list, previousDay, expected := r.getSiteList(day), r.findPreviousDay(day), map[string]expectation{}
	for _, key := range slices.SortedFunc(maps.Keys(r.claims), func(left, right siteKey) int { return cmp.Compare(left.scope, right.scope) }) {
		isOpen := isDay(key.scope) && key.scope < day && key.scope > list.closingDays[key.site]
		hasStockCount := r.hasStockCount(key.scope, key.site)
		if isOpen && (hasStockCount || key.scope == previousDay && !expected[key.site].needsStockCount) {
			expected[key.site] = expectation{r.getSiteName(key.scope, key.site), "it reported on " + key.scope, hasStockCount}
		}
	}
	for site, name := range list.listed {
		expected[site] = expectation{name, "it is on the list of sites", true}
	}
	return expected
}

// addSiteReports compares the sites of the sum's day with the expected ones.
func (r *Resolution) addSiteReports(sum *client.Sum) {
	list, expected := r.getSiteList(sum.Day), r.findExpectedSites(sum.Day)
	sum.SiteDecisions = list.decisions
	present, sites := map[string]string{}, map[string]expectation{}
	for key := range r.claims {
		if key.scope == sum.Day {
			present[key.site] = r.getSiteName(key.scope, key.site)
			sites[key.site] = expectation{name: present[key.site]}
		}
	}
	var similar map[string][]string
	if len(list.listed) == 0 { // with a list, each other name is asked about
		similar = findSimilarSites(present)
	}
	maps.Copy(sites, expected)
	spellings := r.listSpellings(sum.Sheets)
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		_, hasSheet := present[site]
		_, isExpected := expected[site]
		report := client.SiteReport{Site: sites[site].name, State: client.SiteSilent}
		isConfirmed := func(name string) bool { return list.confirmed[supply.FoldName(name)] }
		if reports := compareSpellings(spellings[site], isConfirmed); reports != nil {
			sum.SiteReports = append(sum.SiteReports, reports...)
			continue
		}
		switch {
		case similar[site] != nil && !slices.ContainsFunc(spellings[site], isConfirmed):
			report.State, report.SimilarSite = client.SiteSimilar, present[similar[site][0]]
			report.Reason = "its name is one edit away from " + report.SimilarSite + ", so one site may count twice"
		case !isExpected && len(expected) > 0 && list.closingDays[site] != sum.Day:
			report.State = client.SiteNew
		case r.hasStockCount(sum.Day, site) || hasSheet && !sites[site].needsStockCount:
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
func (r *Resolution) listSpellings(sheets []client.Sheet) map[string][]string {
	spellings, isListed := map[string][]string{}, map[string]bool{}
	for _, sheet := range sheets {
		if sheet.State != client.SheetCounted {
			continue
		}
		for _, row := range r.versions[sheet.ID].rows {
			if site, key := r.records.siteKeys[row.nameIndex], r.records.keys[row.nameIndex].Site; !isListed[key] {
				spellings[site], isListed[key] = append(spellings[site], r.records.names[row.nameIndex].Site), true
			}
		}
	}
	return spellings
}

// compareSpellings reports each unconfirmed one of a site's names, if it has several.
func compareSpellings(names []string, isConfirmed func(name string) bool) (reports []client.SiteReport) {
	for index, name := range names {
		if other := names[(index+1)%len(names)]; other != name && !isConfirmed(name) {
			reports = append(reports, client.SiteReport{
				Site: name, State: client.SiteSimilar, SimilarSite: other, Reason: "its name differs from " + other + " only in accents or leading zeros, so one site may count twice",
			})
		}
	}
	return reports
}

// DecideSites appends a decision whose Day is set, unless the log has one with its ID and action. Only an owner may change the list of sites.
func (s *Service) DecideSites(ctx context.Context, decision client.SiteDecision, isOwner bool) (client.SiteDecision, error) {
	needsSites, isAction := map[client.SiteAction]bool{
		client.SiteExpect: true, client.SiteClose: true, client.SiteExcuse: true, client.SiteConfirm: true, client.SiteAccept: false, client.SiteUndo: false,
	}[decision.Action]
	if !isAction || needsSites != (len(decision.Sites) > 0) || slices.Contains(decision.Sites, "") {
		return decision, newError(client.CodeInvalidRequest,
			"action is %q with the sites %q; expected expect, close, excuse or confirm with names, or accept or undo without", decision.Action, decision.Sites)
	}
	_, dayErr := FormatDayPrefix(decision.Day)
	entries, err := s.refreshLog(ctx, &s.siteDecisions)
	if err == nil && decision.Action == client.SiteClose { // the cache lacks an expectation that was restored into a gap
		entries, err = s.readLog(ctx, siteDecisionLog, 0)
	}
	if dayErr != nil || err != nil {
		return decision, cmp.Or(dayErr, err)
	}
	if decision.Action == client.SiteUndo && !hasToken(entries, decision.ID) {
		return decision, newError(client.CodeNotFound, "no decision about sites has the ID %q", decision.ID)
	}
	decision.ID = cmp.Or(decision.ID, MakeToken())
	entry := record{Action: string(decision.Action), Token: decision.ID, Day: decision.Day, Sites: decision.Sites, index: len(entries)}
	s.setOrder(&entry, entries)
	if !isOwner && slices.ContainsFunc(append(entries, &entry), func(other *record) bool {
		return other.Token == entry.Token && (other.Action == string(client.SiteExpect) || other.Action == string(client.SiteClose))
	}) {
		return decision, newError(client.CodeForbidden, "changing the list of sites needs the node's own token, not a guest token")
	}
	if decision.Action == client.SiteAccept {
		entry.RecoveryEpoch = s.device.GetView().Policy.AbandonedBefore
		entry.Others, err = s.listAcceptances(ctx, decision.Day)
	}
	if err == nil && !hasEntry(entries, entry) {
		err = s.appendEntry(ctx, siteDecisionLog, &entry, outcomeTimeout)
	}
	return decision, err
}
