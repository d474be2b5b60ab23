package resolver

import (
	"slices"

	"cepheid.example/ceres/client"
)

// statement is one event's claim that from replaces to, or adds to it.
type statement struct {
	event    *Event
	from, to *sheet
	// isIndirect means that the event names a sheet between the two, which does not count.
	isIndirect bool
}

// link holds the statements that from replaces to, and that no later event has overridden.
type link struct {
	from, to *sheet
	events   []*Event
	// isCorrection means that a file of from was sent to correct to, and isExplicit that a person has compared the two.
	isCorrection, isExplicit bool
	// isActive is false for a correction that is undone, and for a link that a concurrent confirmation contradicts.
	isActive, isRevision bool
	// isWhole means that it covers all sites of to, and not only those that from has.
	isWhole     bool
	isEffective bool
}

// linker is one call of linkSheets.
type linker struct {
	*Resolution
	replacements map[*sheet][]statement // by from
	additions    map[[2]*sheet][]*Event // in both directions
}

func (r *Resolution) linkSheets() {
	l := &linker{r, map[*sheet][]statement{}, map[[2]*sheet][]*Event{}}
	l.collectStatements()
	for _, s := range r.sheets {
		l.applyWithdrawals(s)
	}
	for _, s := range r.sheets {
		for _, stated := range l.replacements[s] {
			l.addLink(stated)
		}
	}
	for _, s := range r.sheets {
		l.addIndirectLinks(s)
	}
	l.applyAdditions()
	for _, s := range r.sheets {
		for _, link := range s.targets {
			link.decideEffect()
		}
	}
	r.breakCycles()
	for _, s := range r.sheets {
		s.applyLinks()
	}
	for _, s := range r.sheets {
		s.addRivals()
	}
}

func (l *linker) collectStatements() {
	addReplacement := func(event *Event, from, to *sheet) {
		if from == nil || to == nil || from == to {
			return
		}
		from.relatives, to.relatives = append(from.relatives, to), append(to.relatives, from)
		// An undone correction stays a statement without effect, or a corrected site name would count twice.
		if event.Action == ActionSend || !l.isUndone(event) {
			l.replacements[from] = append(l.replacements[from], statement{event: event, from: from, to: to})
		}
	}
	for _, s := range l.sheets {
		for _, f := range s.files {
			addReplacement(f.sent, s, l.findSheet(f.sent.Sheet))
		}
	}
	for _, event := range l.events {
		from := l.findSheet(event.Sheet)
		for _, id := range event.Others {
			switch to := l.findSheet(id); {
			case event.Action == ActionReplace:
				addReplacement(event, from, to)
			case event.Action != ActionConfirm || from == nil || l.isUndone(event):
			case id == AnySheet:
				from.addsToAny = true
			case to != nil && to != from:
				for _, pair := range [][2]*sheet{{from, to}, {to, from}} {
					l.additions[pair] = append(l.additions[pair], event)
				}
			}
		}
	}
}

// applyWithdrawals keeps the withdrawals after which the sheet has neither replaced another nor been confirmed despite them.
func (l *linker) applyWithdrawals(s *sheet) {
	stated := slices.DeleteFunc(slices.Clone(l.replacements[s]), func(other statement) bool { return !l.isInForce(other.event) })
	for _, event := range s.events {
		if event.Action == ActionWithdraw && !l.isUndone(event) &&
			!slices.ContainsFunc(stated, func(later statement) bool { return l.hasSeen(later.event, event) }) &&
			!l.hasAnswer(s, string(client.QuestionConflict), func(answer *Event) bool { return l.hasSeen(answer, event) }) {
			s.withdrawals = append(s.withdrawals, event)
		}
	}
	isSeen := func(earlier statement) bool {
		return slices.ContainsFunc(s.withdrawals, func(withdrawal *Event) bool { return l.hasSeen(withdrawal, earlier.event) })
	}
	// A late copy of a correction that the withdrawal has seen says nothing new.
	s.isContested = len(s.withdrawals) > 0 && slices.ContainsFunc(stated, func(other statement) bool {
		return !isSeen(other) && (other.event.Action != ActionSend ||
			!slices.ContainsFunc(stated, func(first statement) bool { return first.to == other.to && isSeen(first) }))
	})
	s.isWithdrawn = len(s.withdrawals) > 0 && !s.isContested
}

// isOverridden reports whether a later event says that the two sheets add, or lets stated.to replace stated.from.
func (l *linker) isOverridden(stated statement) bool {
	if slices.ContainsFunc(l.additions[[2]*sheet{stated.from, stated.to}], func(later *Event) bool { return l.hasSeen(later, stated.event) }) {
		return true
	}
	return slices.ContainsFunc(l.replacements[stated.to], func(later statement) bool {
		return l.isInForce(later.event) && l.hasSeen(later.event, stated.event) && reaches(later.to, stated.from, func(s *sheet) (next []*sheet) {
			for _, other := range l.replacements[s] {
				next = append(next, other.to)
			}
			return next
		})
	})
}

// listReachable returns start and the sheets that listNext leads to from there.
func listReachable(start *sheet, listNext func(*sheet) []*sheet) []*sheet {
	reached, isReached := []*sheet{start}, map[*sheet]bool{start: true}
	for index := 0; index < len(reached); index++ {
		for _, next := range listNext(reached[index]) {
			if !isReached[next] {
				reached, isReached[next] = append(reached, next), true
			}
		}
	}
	return reached
}

func reaches(start, end *sheet, listNext func(*sheet) []*sheet) bool {
	return slices.Contains(listReachable(start, listNext), end)
}

func (s *sheet) findLink(to *sheet) *link {
	if index := slices.IndexFunc(s.targets, func(other *link) bool { return other.to == to }); index >= 0 {
		return s.targets[index]
	}
	return nil
}

func (l *linker) addLink(stated statement) {
	if stated.from == stated.to || l.isOverridden(stated) {
		return
	}
	added := stated.from.findLink(stated.to)
	if added == nil {
		added = &link{from: stated.from, to: stated.to}
		stated.from.targets, stated.to.sources = append(stated.from.targets, added), append(stated.to.sources, added)
	}
	added.events = append(added.events, stated.event)
	added.isCorrection = added.isCorrection || stated.event.Action == ActionSend
	if l.isInForce(stated.event) && !l.repeatsUndone(stated) {
		added.isActive = true
		added.isExplicit = added.isExplicit || stated.event.Action == ActionReplace && !stated.isIndirect
		added.isWhole = added.isWhole || stated.event.IsWhole && (!stated.isIndirect || stated.event.Action == ActionSend)
		added.isRevision = added.isRevision || stated.event.IsRevision && !stated.isIndirect
	}
}

func (l *linker) isInForce(event *Event) bool {
	return !l.isUndone(event) && !event.IsIntent && !event.IsConverted
}

// repeatsUndone reports whether the statement is a copy of a correction whose cancellation it has not seen.
func (l *linker) repeatsUndone(stated statement) bool {
	return stated.event.Action == ActionSend && slices.ContainsFunc(l.replacements[stated.from], func(other statement) bool {
		return other.to == stated.to && l.isUndone(other.event) && !l.hasSeen(stated.event, l.undos[other.event.getKey()])
	})
}

// addIndirectLinks lets s replace what a target that does not count was meant to replace, and the rejected corrections before s.
func (l *linker) addIndirectLinks(s *sheet) {
	for index := 0; index < len(s.targets); index++ {
		direct := s.targets[index]
		var others []*sheet
		for _, next := range direct.to.targets {
			if direct.to.isWithdrawn || direct.to.State == client.SheetRejected {
				others = append(others, next.to)
			}
		}
		for _, sibling := range direct.to.sources {
			if sibling.from.State == client.SheetRejected && !sibling.from.isWithdrawn && l.isFollowedBy(sibling, direct) {
				others = append(others, sibling.from)
			}
		}
		for _, other := range others {
			if known := s.findLink(other); known == nil || !known.isActive {
				for _, event := range direct.events {
					if !event.isFromConversion() { // that states each replacement
						l.addLink(statement{event, s, other, true})
					}
				}
			}
		}
	}
}

// isFollowedBy reports whether the sender of later knew earlier. A device knows what it has sent.
func (l *linker) isFollowedBy(earlier, later *link) bool {
	first := earlier.from.files[0].sent
	return slices.ContainsFunc(later.events, func(event *Event) bool {
		return l.hasSeen(event, first) || event.Device != "" && event.Device == first.Device && event.Time.After(first.Time)
	})
}

// applyAdditions keeps the confirmations that no replacement between the two sheets has seen. If neither has seen the other, both lapse.
func (l *linker) applyAdditions() {
	for pair, events := range l.additions {
		stated := slices.Concat(l.replacements[pair[0]], l.replacements[pair[1]])
		isOverridden := func(event *Event) bool {
			return slices.ContainsFunc(stated, func(later statement) bool {
				return (later.to == pair[0] || later.to == pair[1]) && !l.isUndone(later.event) && l.hasSeen(later.event, event)
			})
		}
		switch contradicted := pair[0].findLink(pair[1]); {
		case !slices.ContainsFunc(events, func(event *Event) bool { return !isOverridden(event) }):
		case contradicted != nil:
			contradicted.isActive = false
		case pair[1].findLink(pair[0]) == nil:
			if pair[0].addsTo == nil {
				pair[0].addsTo = map[*sheet]bool{}
			}
			pair[0].addsTo[pair[1]] = true
		}
	}
}

// crossesDays reports whether the two sheets of the link are in different days.
func (l *link) crossesDays() bool { return l.from.day != l.to.day }

func (l *link) decideEffect() {
	from, to := l.from, l.to
	switch {
	case !l.isActive || from.isWithdrawn || from.isContested || l.crossesDays():
	case l.isRevision:
		l.isEffective, l.isWhole = true, true
	case from.State == client.SheetPending:
	case to.State == client.SheetRejected:
		l.isEffective, l.isWhole = true, true
	case from.State == client.SheetRejected:
	case to.State == client.SheetPending: // its totals are unknown, so only a person can give them up
		l.isEffective = l.isExplicit || l.isWhole
		l.isWhole = l.isEffective
	case l.isWhole || !from.DropsTotals(to.Result):
		l.isEffective, l.isWhole = true, true
	case l.isExplicit:
		l.isEffective = len(to.Sites) == 1 || slices.ContainsFunc(to.Sites, from.HasSite) // a sheet of one site may only be misspelt
		l.isWhole = len(to.Sites) == 1 || !slices.ContainsFunc(to.Sites, func(site string) bool { return !from.HasSite(site) })
	}
}

// listReplaced returns the sheets that s replaces directly.
func (s *sheet) listReplaced() (sheets []*sheet) {
	for _, link := range s.targets {
		if link.isEffective {
			sheets = append(sheets, link.to)
		}
	}
	return sheets
}

// listReplacements returns the sheets that replace s directly.
func (s *sheet) listReplacements() (sheets []*sheet) {
	for _, link := range s.sources {
		if link.isEffective {
			sheets = append(sheets, link.from)
		}
	}
	return sheets
}

// breakCycles leaves sheets that replace each other with a question, because otherwise none of them would count.
func (r *Resolution) breakCycles() {
	var cyclic []*link
	for _, s := range r.sheets {
		if len(s.sources) == 0 || len(s.targets) == 0 {
			continue
		}
		replacements := listReachable(s, (*sheet).listReplacements)
		for _, link := range s.targets {
			if link.isEffective && slices.Contains(replacements, link.to) {
				cyclic = append(cyclic, link)
			}
		}
	}
	for _, link := range cyclic {
		link.isEffective = false
	}
}

// applyLinks sets the sites at which s is replaced, and its origins.
func (s *sheet) applyLinks() {
	for _, link := range s.sources {
		if !link.isEffective {
			continue
		}
		if s.replacedSites == nil {
			s.replacedSites = map[string]*sheet{}
		}
		for _, site := range s.Sites {
			if link.isWhole || link.from.HasSite(site) {
				s.replacedSites[site] = link.from
			}
		}
		s.isReplaced = s.isReplaced || len(s.replacedSites) == len(s.Sites)
	}
	s.origins = []*sheet{s}
	if len(s.targets) > 0 {
		s.origins = listReachable(s, func(member *sheet) (corrected []*sheet) {
			for _, link := range member.targets {
				if link.isCorrection {
					corrected = append(corrected, link.to)
				}
			}
			return corrected
		})
	}
}

// listHeads returns the sheets that stand for s now: s and those that replace it, unless they are replaced themselves.
func (s *sheet) listHeads() []*sheet {
	return slices.DeleteFunc(listReachable(s, (*sheet).listReplacements), func(other *sheet) bool { return other.isReplaced })
}

// addRivals finds the sheets that both replace all of s. The later one must answer for the earlier, whatever their sites.
func (s *sheet) addRivals() {
	sources := slices.DeleteFunc(slices.Clone(s.sources), func(link *link) bool { return !link.isEffective || !link.isWhole })
	slices.SortFunc(sources, func(left, right *link) int { return compareSheets(left.from, right.from) })
	for index := 1; index < len(sources); index++ {
		for _, later := range sources[index].from.listHeads() {
			for _, source := range sources[:index] {
				for _, earlier := range source.from.listHeads() {
					if later != earlier && earlier.isLive() && later.findLink(earlier) == nil && earlier.findLink(later) == nil &&
						!slices.Contains(later.rivals, earlier) && !slices.Contains(earlier.rivals, later) {
						later.rivals = append(later.rivals, earlier)
					}
				}
			}
		}
	}
}
