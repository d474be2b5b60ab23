package legacy

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// version is a sheet with the effect of its log.
type version struct {
	*tallyJob
	entries []*record // all, with the undone ones
	sent    *record   // the entry with actionSend, or notSent
	// order decides which of two conflicting sheets is asked about. It comes from clocks, so no total depends on it.
	order                            int64
	day, legacyGroup                 string
	isDelivery, isWithdrawn, isDated bool
	withdrawalDay                    string // its day when it was withdrawn
	hasUnorderedAssignment           bool
	targetIDs, successorIDs          []string
	answeredIDs                      []string // the keys of addsTo since the last actionReplace
	addsTo                           map[string]bool
	confirmedQuestions               []client.Question
	question, repetition, decision   *record
	importedQuestion                 *record // the entry with actionAsk, even after a decision
	duplicatedID, aliasedID          string
	copiedID                         string // duplicatedID, also once it has a successor
	correctedID                      string // the sheet that it was sent as a correction or revision of

	// scope is shared by the sheets that are summed together.
	scope string
	// head is the sheet that counts instead of it, and lineage holds it and the sheets whose head it is.
	head    *version
	lineage []*version
	// ancestors holds it, the sheet that it corrects, and so on, up to one that a person has called another sheet.
	ancestors []*version
	// origins holds the ancestors in lineage. Only their answers hold for it.
	origins  []*version
	relative *version // its parent in a union-find forest
	profile  *profile // set by getProfile
}

// notSent stands for the first entry of a job that was not sent as a sheet under this release.
var notSent = &record{}

func (v *version) applyEntry(entry *record) {
	switch entry.Action {
	case actionSend:
		v.sent, v.order, v.isDelivery, v.targetIDs = entry, entry.Time.UnixMicro(), entry.IsDelivery, entry.Others
		v.correctedID = cmp.Or(entry.Others...)
		if entry.FirstID != "" && v.repetition == nil { // a delivery until actionRepeat tells the kind
			v.repetition = &record{Others: []string{entry.FirstID}, IsDelivery: true}
		}
	case actionReorder:
		v.order = entry.Time.UnixMicro()
	case actionRepeat:
		v.repetition = entry
	case actionName:
	case actionAsk:
		v.question, v.importedQuestion = entry, entry
	case actionDuplicate:
		v.duplicatedID = cmp.Or(entry.Others...)
	case actionMove:
		v.aliasedID = cmp.Or(entry.Others...)
	case actionImport:
		v.legacyGroup, v.order, v.targetIDs = entry.legacyGroup, math.MinInt64, entry.Others
	default:
		v.applyDecision(entry)
	}
	v.day, v.isDated = cmp.Or(entry.Day, v.day), v.isDated || entry.IsDated || entry.Day != ""
}

func (v *version) applyDecision(entry *record) {
	v.decision = entry
	switch entry.Action {
	case actionReplace:
		v.targetIDs, v.successorIDs, v.answeredIDs = slices.Concat(v.targetIDs, entry.Others), nil, nil
		v.isWithdrawn, v.duplicatedID = false, ""
		if v.question != nil && !v.question.isDecision() { // only actionConfirm answers that of questionCorrections
			v.question = nil
		}
		if entry.ID == "" { // derived from a revision's ID
			v.correctedID = cmp.Or(entry.Others...)
		}
	case actionReplaced:
		v.successorIDs = append(v.successorIDs, entry.Others...)
	case actionConfirm:
		v.confirmedQuestions, v.answeredIDs, v.question = append(v.confirmedQuestions, client.Question(entry.Question)), append(v.answeredIDs, entry.Others...), nil
		if v.addsTo == nil {
			v.addsTo = map[string]bool{}
		}
		for _, id := range entry.Others {
			v.addsTo[id] = true
		}
	case actionWithdraw:
		v.isWithdrawn, v.withdrawalDay = true, v.day
	case actionAssign:
		v.order = entry.Time.UnixMicro()
	case actionDelivery:
		v.isDelivery = true
	}
}

// isLive reports whether v has totals that nobody has withdrawn.
func (v *version) isLive() bool {
	return v.State == client.SheetCounted && !v.isWithdrawn && v.duplicatedID == "" && v.aliasedID == ""
}

func (v *version) isImported() bool { return v.sent == notSent }

// getCurrent returns the sheet that counts instead of v, or v.
func (v *version) getCurrent() *version { return cmp.Or(v.head, v) }

// listDecisions includes the undone decisions, and their cancellations.
func (v *version) listDecisions() (decisions []*record) {
	for _, entry := range v.entries {
		if entry.isDecision() {
			decisions = append(decisions, entry)
		}
	}
	return decisions
}

func compareOrder(left, right *version) int {
	return cmp.Or(cmp.Compare(left.order, right.order), cmp.Compare(len(left.id), len(right.id)), strings.Compare(left.id, right.id))
}

// Resolution holds the state of every sheet in a set of [Records].
type Resolution struct {
	records  *Records
	versions map[string]*version
	// claims holds the live sheets that are not replaced, in the order of their arrival at the site.
	claims   map[siteKey][]claim
	families map[*version][]*version // the same sheets, by findFamily
}

// siteKey selects a site's stock counts or its deliveries.
type siteKey struct {
	scope, site string
	isDelivery  bool
}

// listSiteKeys returns the keys that select v, or sheets with which it may be in conflict.
func (v *version) listSiteKeys() (keys []siteKey) {
	for _, site := range v.Sites {
		keys = append(keys, siteKey{v.scope, site, false}, siteKey{v.scope, site, true})
	}
	return keys
}

// claim is a sheet under one siteKey, where it has the position of first.
type claim struct{ sheet, first *version }

// findFirstAt returns the earliest sheet of v's kind with the site of key, among its origins.
func (v *version) findFirstAt(key siteKey) *version {
	first := v
	for _, member := range v.origins[1:] {
		if member.isDelivery == v.isDelivery && member.HasSite(key.site) && compareOrder(member, first) < 0 {
			first = member
		}
	}
	return first
}

func (r *Records) resolve() *Resolution {
	imported := r.importJobs()
	resolution := &Resolution{
		records: r, versions: r.makeVersions(imported),
		claims: map[siteKey][]claim{}, families: map[*version][]*version{},
	}
	versions := slices.SortedFunc(maps.Values(resolution.versions), compareOrder)
	for _, v := range versions {
		v.scope, v.lineage = resolver.FindScope(v.id, v.day, ""), []*version{v}
		if resolution.hasStaleAlias(v) {
			v.aliasedID = ""
		}
		if resolution.repeatsImportOfSameDay(v) {
			v.repetition = nil
		}
	}
	if len(imported) > 0 {
		resolution.markDuplicates(versions)
	}
	for _, v := range versions {
		for _, id := range v.targetIDs {
			if target := resolution.versions[id]; target != nil && !slices.Contains(v.answeredIDs, id) && target.findFamily() != v.findFamily() {
				v.findFamily().relative = target.findFamily()
			}
		}
		// Sheets that replace each other have no head, and so are in conflict.
		if head := resolution.findHead(v, nil, map[*version]bool{}); head != nil && resolution.findHead(head, nil, map[*version]bool{}) == nil {
			v.head, head.lineage = head, append(head.lineage, v)
			if v.findFamily() != head.findFamily() { // a recovery may have lost the entries in which head names its target
				v.findFamily().relative = head.findFamily()
			}
		}
	}
	for _, v := range versions {
		resolution.setAncestors(v)
	}
	resolution.addClaims(versions)
	return resolution
}

// hasStaleAlias reports whether an alias from mergeWithCopy has ended: its original has left the day,
// or a person has decided about v since then.
func (r *Resolution) hasStaleAlias(v *version) bool {
	if v.aliasedID == "" || v.isImported() || resolver.GetDay(v.id) == "" {
		return false
	}
	original := r.versions[v.aliasedID]
	return v.listDecisions() != nil || original == nil || original.day != v.day
}

// markDuplicates limits the duplicates that importJobs has found to their current scopes, and adds the copies of sent sheets.
func (r *Resolution) markDuplicates(versions []*version) {
	// After a fork, a job that lost its log to another name of the same sheet may differ from that in its line endings.
	sentByContent, sentByLog := map[[2]string]string{}, map[string]string{}
	for _, v := range slices.Backward(versions) {
		if !v.isImported() && v.aliasedID == "" {
			sentByContent[[2]string{r.findCopyScope(v), v.ContentKey}], sentByLog[formatSheetLog(v.id)] = v.id, v.id
		}
	}
	for _, v := range versions {
		v.copiedID = v.duplicatedID
		if v.isImported() && cmp.Or(v.targetIDs...) == "" {
			v.copiedID = cmp.Or(v.copiedID, sentByContent[[2]string{v.scope, v.ContentKey}], sentByLog[formatSheetLog(v.id)])
		}
		if original := r.versions[v.copiedID]; original == nil || r.findCopyScope(original) != v.scope {
			v.duplicatedID, v.copiedID = "", ""
		} else if v.successorIDs == nil {
			v.duplicatedID = v.copiedID
		}
	}
	for _, v := range versions {
		r.addCopiedTargets(v)
	}
}

// findCopyScope returns the scope in which the copies of v are duplicates. A withdrawal covers only those of the day in which it was made.
func (r *Resolution) findCopyScope(v *version) string {
	if v.isWithdrawn {
		return resolver.FindScope(v.id, v.withdrawalDay, "")
	}
	return v.scope
}

// addCopiedTargets makes a sheet that is meant to replace a copy answer for its original too, unless a person has said that they add.
func (r *Resolution) addCopiedTargets(v *version) {
	for _, id := range v.targetIDs {
		target := r.versions[id]
		if target == nil || target.copiedID == "" || slices.Contains(v.answeredIDs, id) {
			continue
		}
		if original := r.versions[target.copiedID]; original != v && !original.addsTo[v.id] && !slices.Contains(v.targetIDs, original.id) {
			v.targetIDs = append(slices.Clip(v.targetIDs), original.id)
		}
	}
}

func (r *Resolution) setAncestors(v *version) {
	v.ancestors, v.origins = v.lineage[:1:1], v.lineage[:1:1]
	for member := v; ; {
		parent := r.versions[member.correctedID]
		if parent == nil || slices.Contains(v.ancestors, parent) || slices.Contains(member.answeredIDs, parent.id) {
			return
		}
		v.ancestors, member = append(v.ancestors, parent), parent
		if parent.head == v {
			v.origins = append(v.origins, parent)
		}
	}
}

func (r *Records) makeVersions(imported map[string][]*record) map[string]*version {
	versions := make(map[string]*version, len(r.jobs))
	for id, job := range r.jobs {
		versions[id] = &version{tallyJob: job, entries: slices.Clip(imported[id])}
	}
	for log, entries := range r.logs {
		for _, entry := range sortByGeneration(entries) {
			if versions[entry.ID] == nil && entry.Action == actionSend {
				versions[entry.ID] = &version{tallyJob: &tallyJob{Result: &resolver.Result{State: client.SheetPending}, id: entry.ID}}
			}
			if v := versions[entry.ID]; v != nil && strings.HasSuffix(log, sheetLogSuffix) {
				v.entries = append(v.entries, entry)
			}
		}
	}
	for _, v := range versions {
		v.day, v.order, v.sent = resolver.GetDay(v.id), math.MaxInt64, notSent
		entries := listEffective(v.entries)
		for index, entry := range entries {
			if slices.ContainsFunc(entries[:index], entry.isUnorderedWith) {
				v.applyUnordered(entry)
			} else {
				v.applyEntry(entry)
			}
		}
		v.isDelivery = v.isDelivery && v.Report.Kind != supply.KindStock
	}
	return versions
}

// findHead follows the first replacement of v that leads to a live sheet. An imported revision replaces even without totals.
// lastLive is the latest live sheet on the path to v, or nil. Its totals may be dropped only by a sheet that replaces it directly.
func (r *Resolution) findHead(v, lastLive *version, visited map[*version]bool) *version {
	visited[v] = true
	if v.isLive() {
		lastLive = v
	}
	for _, id := range v.successorIDs {
		successor := r.versions[id]
		if successor == nil || visited[successor] {
			continue
		}
		if lastLive != nil && lastLive != v && successor.isLive() && !successor.isImported() && successor.DropsTotals(lastLive.Result) {
			continue
		}
		if head := r.findHead(successor, lastLive, visited); head != nil {
			return head
		}
		if successor.isLive() || successor.isImported() && !successor.isWithdrawn {
			return successor
		}
	}
	return nil
}

func (r *Resolution) addClaims(versions []*version) {
	for _, v := range versions {
		if !v.isLive() || v.head != nil {
			continue
		}
		r.families[v.findFamily()] = append(r.families[v.findFamily()], v)
		for _, key := range v.listSiteKeys() {
			if key.isDelivery == v.isDelivery {
				r.claims[key] = append(r.claims[key], claim{v, v.findFirstAt(key)})
			}
		}
	}
	for _, claims := range r.claims {
		slices.SortFunc(claims, func(left, right claim) int { return compareOrder(left.first, right.first) })
	}
}

// areAdded reports whether a person has said that one of members adds to one of the origins of
// other, or the reverse. Only sheets for which isRelevant is true are considered.
func areAdded(members []*version, other *version, isRelevant func(*version) bool) bool {
	for _, a := range members {
		for _, b := range other.origins {
			isCopy := a.ContentKey == b.ContentKey && resolver.IsDay(a.scope) // of an original in another day; no earlier release has added the two
			isAdded := a.addsTo[b.id] || b.addsTo[a.id] || a.legacyGroup != "" && a.legacyGroup == b.legacyGroup && !isCopy ||
				!resolver.IsDay(members[0].scope) && (a.addsTo[anySheet] || b.addsTo[anySheet])
			if isAdded && isRelevant(a) && isRelevant(b) {
				return true
			}
		}
	}
	return false
}

// findFamily returns the representative of the sheets that are connected with v by intended replacements.
func (v *version) findFamily() *version {
	if v.relative == nil {
		return v
	}
	v.relative = v.relative.findFamily()
	return v.relative
}

// isMeantToReplace reports whether v or a sheet that it replaces names other or a sheet that it replaces, and no later answer says otherwise.
func isMeantToReplace(v, other *version) bool {
	return slices.ContainsFunc(v.lineage, func(member *version) bool {
		return slices.ContainsFunc(other.lineage, func(target *version) bool { return slices.Contains(member.targetIDs, target.id) }) &&
			!slices.ContainsFunc(other.lineage, func(target *version) bool {
				return slices.Contains(member.answeredIDs, target.id) || slices.Contains(v.answeredIDs, target.id)
			})
	})
}

// listRivals returns the other versions of v's sheet that are not replaced, and for which v must answer.
func (r *Resolution) listRivals(v *version) []*version {
	return slices.DeleteFunc(slices.Clone(r.families[v.findFamily()]), func(other *version) bool {
		return other == v || !isMeantToReplace(v, other) &&
			(compareOrder(other, v) > 0 || isMeantToReplace(other, v) || areAdded(v.origins, other, func(*version) bool { return true }))
	})
}

// listConflicts returns the sheets that v must replace or add to. With includesLater it also returns those that must answer for v.
func (r *Resolution) listConflicts(v *version, includesLater bool) []*version {
	others, isListed := r.listRivals(v), map[*version]bool{v: true}
	for _, other := range others {
		isListed[other] = true
	}
	members := v.origins
	if len(others) > 0 { // it is undecided anyway, and is not asked what its replacement would inherit
		members = v.ancestors
	}
	for _, key := range v.listSiteKeys() {
		first := v.findFirstAt(key)
		for _, other := range r.claims[key] {
			if !includesLater && compareOrder(other.first, first) > 0 {
				break
			}
			needsAnswer := !v.isDelivery || !key.isDelivery || r.mayBeEdit(v, other.sheet)
			if needsAnswer && !isListed[other.sheet] && !areAdded(members, other.sheet, func(member *version) bool { return member.HasSite(key.site) }) {
				others, isListed[other.sheet] = append(others, other.sheet), true
			}
		}
	}
	return others
}

// repeatsImportOfSameDay reports whether v and the sheet that had its content first are now in one day, and either is imported.
func (r *Resolution) repeatsImportOfSameDay(v *version) bool {
	if v.repetition == nil {
		return false
	}
	first := r.versions[cmp.Or(v.repetition.Others...)]
	return first != nil && (first.isImported() || v.isImported()) && first.day == v.day
}
