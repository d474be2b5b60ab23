package resolver

import (
	"cmp"
	"slices"
)

// dayResolver is one call of assignDays.
type dayResolver struct {
	*Resolution
	// assignments holds those that name a file, and inherited also those that reach it through the sheet that it corrects.
	assignments, inherited map[string][]*Event
	followOrders           map[string]int64
}

// assignDays sets the day and the order of each file.
func (r *Resolution) assignDays() {
	d := &dayResolver{r, map[string][]*Event{}, map[string][]*Event{}, map[string]int64{}}
	for _, event := range r.byAction[ActionAssign] {
		for _, id := range event.Others {
			d.assignments[id] = append(d.assignments[id], event)
		}
	}
	for _, event := range r.byAction[ActionFollow] {
		d.followOrders[event.Sheet] = max(d.followOrders[event.Sheet], event.Order)
	}
	for _, event := range r.events { // in the order of the IDs, which only a cycle of corrections depends on
		if f := r.files[event.ID]; f != nil {
			d.assignDay(f)
		}
	}
	for _, f := range r.files {
		d.assignDay(f)
	}
}

func (d *dayResolver) assignDay(f *file) {
	if f.hasDay {
		return
	}
	f.hasDay, f.day, f.order = true, f.sent.Day, cmp.Or(f.sent.Order, f.sent.Time.UnixMicro())
	if f.sent.Reason != "" {
		f.day = ""
	}
	assignments := slices.Clip(d.assignments[f.ID])
	if target := d.files[f.sent.Sheet]; target != nil && !f.sent.IsConverted {
		d.assignDay(target)
		if f.day = target.sent.Day; target.assignment == nil {
			f.day = target.day
		} else if f.sent.Day != "" || target.sent.Reason != "" {
			f.day = f.sent.Day
		}
		// An assignment that has seen the correction and does not name it has left it behind.
		for _, assignment := range d.inherited[target.ID] {
			if !slices.Contains(assignment.Seen, f.ID) && !slices.Contains(assignments, assignment) {
				assignments = append(assignments, assignment)
			}
		}
	}
	d.inherited[f.ID] = assignments
	if len(assignments) > 0 && f.sent.Reason == "" {
		f.allDays = []string{f.sent.Day}
	}
	for _, assignment := range assignments {
		f.allDays = append(f.allDays, assignment.Day)
		switch {
		case slices.ContainsFunc(assignments, func(later *Event) bool { return d.hasSeen(later, assignment) }):
		case f.assignment == nil:
			f.assignment, f.day, f.order = assignment, assignment.Day, cmp.Or(assignment.Order, f.order)
		case assignment.Day != f.assignment.Day:
			f.day, f.isDisputed = "", true
		case assignment.ID < f.assignment.ID:
			f.assignment = assignment
		}
	}
	if order, isSet := d.followOrders[f.ID]; isSet {
		f.order = max(f.order, order)
	}
	// A correction follows what its sender knew, whatever the clocks say.
	for _, id := range f.sent.ListNamedIDs() {
		if earlier := d.files[id]; earlier != nil && !f.sent.IsConverted {
			d.assignDay(earlier)
			if earlier.order != ownIDOrder {
				f.order = max(f.order, earlier.order+1)
			}
		}
	}
}

// lacksDay reports whether the sum of day must ask for the day of s.
func (s *sheet) lacksDay(day string) bool {
	first := s.files[0]
	return !s.isWithdrawn && !s.isReplaced && (s.day == "" || first.assignment == nil && slices.Contains(first.sent.DoubtDays, day))
}

// lacksDay also holds for a job with its own ID whose original is replaced, because an assignment of that leaves it behind.
func (f *file) lacksDay(day string) bool {
	return f.sheet.lacksDay(day) || f.sheet.day == "" && !f.sheet.isWithdrawn && f.isListedAsDuplicate() && f.ID != f.sheet.ID
}
