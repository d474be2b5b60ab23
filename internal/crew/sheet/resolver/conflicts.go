package resolver

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/crew/supply"
)

// The rule: a site has one sheet a day, unless a person has said that another adds to it, or both are deliveries with different references.

// siteKey selects the sheets of one site that are summed together.
type siteKey struct{ scope, site string }

// claim is a sheet at one site, where it has the position of first, its earliest version with that site.
type claim struct{ sheet, first *sheet }

func (r *Resolution) addClaims() {
	r.claims, r.daySites = map[siteKey][]claim{}, map[string]map[string]SiteSummary{}
	for _, s := range r.sheets {
		for index, site := range s.Sites {
			if !s.isCurrent() || s.replacedSites[site] != nil {
				continue
			}
			first := s
			for _, origin := range s.origins[1:] {
				if origin.isReplaced && origin.HasSite(site) && compareSheets(origin, first) < 0 {
					first = origin
				}
			}
			r.claims[siteKey{s.scope, site}] = append(r.claims[siteKey{s.scope, site}], claim{s, first})
			if IsDay(s.day) {
				r.addDaySite(s.day, SiteSummary{s.SiteNames[index], !s.isDelivery && s.Report.Kind != supply.KindReceived})
			}
		}
	}
	for _, claims := range r.claims {
		slices.SortStableFunc(claims, func(left, right claim) int { return compareSheets(left.first, right.first) })
	}
	for day, summary := range r.records.summaries {
		for _, site := range summary.Sites {
			r.addDaySite(day, site)
		}
	}
}

func (r *Resolution) addDaySite(day string, added SiteSummary) {
	if r.daySites[day] == nil {
		r.daySites[day] = map[string]SiteSummary{}
	}
	site := supply.FoldSite(added.Name)
	if known, isKnown := r.daySites[day][site]; !isKnown || added.HasStockCount && !known.HasStockCount {
		r.daySites[day][site] = added
	}
}

// haveDifferentReferences reports whether two sheets are deliveries that their waybills tell apart.
func haveDifferentReferences(left, right *sheet) bool {
	return left.isDelivery && right.isDelivery && left.Report.HasOtherReferences(right.Report)
}

// areAdded reports whether a person has said that versions of the two sheets add, which both had site. An empty site stands for any.
func areAdded(left, right *sheet, site string) bool {
	for _, a := range left.origins {
		for _, b := range right.origins {
			isAdded := a.addsTo[b] || !IsDay(left.day) && (a.addsToAny || b.addsToAny)
			if isAdded && (site == "" || a.HasSite(site) && b.HasSite(site)) {
				return true
			}
		}
	}
	return false
}

// listUnreplaced returns the sheets that still count although s is meant to replace them.
func (s *sheet) listUnreplaced() (others []*sheet) {
	for _, link := range s.targets {
		if link.isEffective || link.crossesDays() {
			continue
		}
		for _, head := range link.to.listHeads() {
			isSettled := head == s || !head.isLive() || head != link.to && areAdded(s, head, "") || slices.Contains(s.listReplaced(), head)
			if !isSettled && !slices.Contains(others, head) {
				others = append(others, head)
			}
		}
	}
	return others
}

// listOtherVersions returns the versions of the same sheet for which s must answer.
func (s *sheet) listOtherVersions() []*sheet {
	others := s.listUnreplaced()
	for _, rival := range s.rivals {
		if !areAdded(s, rival, "") && !slices.Contains(others, rival) {
			others = append(others, rival)
		}
	}
	return others
}

// listConflicts applies the rule. It returns the sheets that s must replace or add to, and stops once it
// has maxCount. With includesLater it also returns those that must answer for s.
func (r *Resolution) listConflicts(s *sheet, maxCount int, includesLater bool) []*sheet {
	others, isListed := s.listOtherVersions(), map[*sheet]bool{s: true}
	for _, other := range others {
		isListed[other] = true
	}
	for _, site := range s.Sites {
		if s.replacedSites[site] != nil {
			continue
		}
		for _, claimed := range r.claims[siteKey{s.scope, site}] {
			other := claimed.sheet
			if len(others) >= maxCount || other == s && !includesLater {
				break
			}
			// A sheet that is meant to replace s, or is its rival, has the question, even if it is the earlier one.
			if !isListed[other] && !haveDifferentReferences(s, other) && !areAdded(s, other, site) && !slices.Contains(other.listOtherVersions(), s) {
				others, isListed[other] = append(others, other), true
			}
		}
	}
	return others
}

// ListConflictIDs returns the sheets that the file id must replace or add to, apart from its own versions.
func (r *Resolution) ListConflictIDs(id string) []string {
	s := r.findSheet(id)
	if !s.isCurrent() {
		return nil
	}
	return listNames(slices.DeleteFunc(r.listConflicts(s, math.MaxInt, false), func(other *sheet) bool { return s.findLink(other) != nil || other.findLink(s) != nil }))
}
