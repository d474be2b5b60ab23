package resolver

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// copyKey is equal for the files that may be one sheet.
type copyKey struct {
	scope, content string
	assignment     *Event
}

// contentKeys gives files with the same bytes one key, although only a sent one has a fingerprint.
type contentKeys map[string]string

func makeContentKeys(files []*file) contentKeys {
	keys := contentKeys{}
	for _, f := range files {
		if !f.sent.IsConverted || keys[f.ContentKey] == "" {
			keys[f.ContentKey] = cmp.Or(f.sent.Fingerprint, keys[f.ContentKey])
		}
	}
	return keys
}

func (k contentKeys) getKey(f *file) string {
	return cmp.Or(k[f.ContentKey], f.sent.Fingerprint, f.ContentKey)
}

// isReceived reports whether the quantities are goods that have arrived, so that equal ones may arrive again.
func (f *file) isReceived() bool {
	return f.Report.Kind == supply.KindReceived || f.hasReceivedEqual || f.sent.IsDelivery && f.Report.Kind != supply.KindStock
}

// foldCopies creates the sheets. files is in order.
func (r *Resolution) foldCopies(files []*file) {
	keys, byKey := makeContentKeys(files), map[copyKey][]*sheet{}
	isReceivedKey, removals := map[string]bool{}, r.indexRemovals()
	for _, f := range files {
		isReceivedKey[keys.getKey(f)] = isReceivedKey[keys.getKey(f)] || f.Report.Kind == supply.KindReceived
	}
	for _, f := range files {
		f.hasReceivedEqual = f.State != client.SheetCounted && !f.sent.IsConverted && isReceivedKey[keys.getKey(f)]
	}
	for _, f := range files {
		if original := r.files[f.sent.CopyOf]; original != nil && (!f.sent.IsDuplicate || original.day == f.day) {
			continue
		}
		key := copyKey{FindScope(f.ID, f.day, ""), keys.getKey(f), f.assignment}
		isMatch := func(s *sheet) bool { return r.isCopy(f, s) && !r.isAbandoned(s, f) && !removals.mayBeGenuine(f, s) }
		index := slices.Index(byKey[key], r.findSheet(f.sent.Sheet)) // a recount stays with its own sheet
		if index < 0 || !isMatch(byKey[key][index]) {
			index = slices.IndexFunc(byKey[key], isMatch)
		}
		if index < 0 {
			index, byKey[key] = len(byKey[key]), append(byKey[key], &sheet{day: f.day, scope: FindScope(f.ID, f.day, r.prefix)})
			r.sheets = append(r.sheets, byKey[key][index])
		}
		byKey[key][index].addFiles(f)
	}
	for _, f := range files {
		original := f
		for steps := 0; original.sheet == nil && steps < len(files); steps++ {
			original = r.files[original.sent.CopyOf]
		}
		if original.sheet == nil { // the copies form a cycle
			r.sheets = append(r.sheets, &sheet{day: f.day, scope: FindScope(f.ID, f.day, r.prefix)})
			r.sheets[len(r.sheets)-1].addFiles(f)
		} else if f.sheet == nil {
			original.sheet.addFiles(f)
		}
	}
	r.foldIntoAssigned(keys, removals)
	equals := map[copyKey][]*sheet{}
	for _, s := range r.sheets {
		key := copyKey{scope: FindScope(s.files[0].ID, s.day, ""), content: keys.getKey(s.files[0])}
		equals[key] = append(equals[key], s)
	}
	for _, sheets := range equals {
		for _, s := range sheets {
			if s.equals = sheets; s.files[0].assignment != nil { // a person has put it there
				s.equals = slices.DeleteFunc(slices.Clone(sheets), func(other *sheet) bool { return other.files[0].assignment != s.files[0].assignment })
			}
		}
	}
	for _, s := range r.sheets {
		s.Result = r.chooseResult(s)
	}
	for _, s := range r.sheets {
		s.isDelivery = r.isDelivery(s, len(r.sheets))
	}
}

func (s *sheet) addFiles(files ...*file) {
	for _, f := range files {
		s.files, f.sheet = append(s.files, f), s
	}
}

// isCopy reports whether f repeats s, which has the same content. Two trucks can bring the same goods, so
// a delivery repeats another only by further evidence: its source, its references, or the sheet that it corrects.
func (r *Resolution) isCopy(f *file, s *sheet) bool {
	if f.sent.IsConverted && slices.ContainsFunc(s.files, func(other *file) bool { return other.sent.IsConverted }) {
		return false
	}
	isMadeDelivery := slices.ContainsFunc(s.files, func(other *file) bool { return other.sent.Sheet != "" && other.isReceived() })
	hasTotals := slices.ContainsFunc(s.files, func(other *file) bool { return other.State != client.SheetRejected })
	return slices.ContainsFunc(s.files, func(other *file) bool {
		_, isNamed := r.findRoot(f, other)
		return !r.mayBeDelivery(f) || !r.mayBeDelivery(other) && !isMadeDelivery || f.hasOwnID || other.hasOwnID || isNamed ||
			repeatsSource(f.sent, other.sent) && (!hasTotals || !isSavedAgain(f.sent, other.sent)) ||
			len(f.Report.References) > 0 && slices.Equal(f.Report.References, other.Report.References)
	})
}

// repeatsSource reports whether sent has the device and the file name of earlier, and does not claim to be separate.
// Earlier releases counted equal content once from any source, so for their files the name suffices.
func repeatsSource(sent, earlier *Event) bool {
	if sent.IsConverted || earlier.IsConverted {
		return !sent.IsSeparate && (earlier.Name == "" || CleanName(sent.Name) == CleanName(earlier.Name))
	}
	return !sent.IsSeparate && sent.Name != "" && sent.Name == earlier.Name && sent.Device == earlier.Device
}

// isSavedAgain reports whether a person has written the file between the two, perhaps for another truck. Browsers round the time.
func isSavedAgain(sent, earlier *Event) bool {
	return sent.ModifiedMillis != 0 && earlier.ModifiedMillis != 0 && max(sent.ModifiedMillis-earlier.ModifiedMillis, earlier.ModifiedMillis-sent.ModifiedMillis) > 1
}

// isAbandoned reports whether s was only ever rejected and is withdrawn, so that its repair f is another sheet.
func (r *Resolution) isAbandoned(s *sheet, f *file) bool {
	return f.State == client.SheetCounted && !slices.ContainsFunc(s.files, func(other *file) bool { return other.State != client.SheetRejected }) &&
		slices.ContainsFunc(r.byAction[ActionWithdraw], func(event *Event) bool { return r.findSheet(event.Sheet) == s })
}

// mayBeDelivery also holds for the correction of a delivery.
func (r *Resolution) mayBeDelivery(f *file) bool {
	root, _ := r.findRoot(f, nil)
	return f.isReceived() || root.sent.IsDelivery && f.Report.Kind != supply.KindStock
}

// findRoot returns the first file of the corrections that lead to f, and whether those that lead to other start there too.
func (r *Resolution) findRoot(f, other *file) (root *file, isShared bool) {
	for steps := 0; r.files[f.sent.Sheet] != nil && steps < len(r.files); steps++ {
		f = r.files[f.sent.Sheet]
	}
	if other != nil {
		other, _ = r.findRoot(other, nil)
	}
	return f, f == other || other != nil && f.sheet != nil && f.sheet == other.sheet
}

// foldIntoAssigned folds a sheet that no event names into an equal one that was assigned to its day.
// A stock count also follows an equal one that has left its day: if that is wrong, its site is reported as silent.
func (r *Resolution) foldIntoAssigned(keys contentKeys, removals *removalIndex) {
	assigned, isNamed := map[string][]*sheet{}, map[*sheet]bool{}
	for _, s := range r.sheets {
		if first := s.files[0]; first.assignment != nil {
			assigned[keys.getKey(first)] = append(assigned[keys.getKey(first)], s)
		}
	}
	for _, f := range r.files {
		if f.sent.Sheet != "" {
			isNamed[f.sheet], isNamed[r.findSheet(f.sent.Sheet)] = true, true
		}
	}
	for _, action := range []Action{ActionReplace, ActionConfirm, ActionWithdraw} {
		for _, event := range r.byAction[action] {
			for _, id := range append([]string{event.Sheet}, event.Others...) {
				isNamed[r.findSheet(id)] = true
			}
		}
	}
	r.sheets = slices.DeleteFunc(r.sheets, func(s *sheet) bool {
		first := s.files[0]
		if first.assignment != nil || isNamed[s] || !IsDay(s.day) {
			return false
		}
		for _, original := range assigned[keys.getKey(first)] {
			hasLeft := slices.Contains(original.files[0].allDays, s.day) && !first.isReceived() && !original.files[0].isReceived()
			mayBeGenuine := slices.ContainsFunc(s.files, func(f *file) bool { return removals.mayBeGenuine(f, original) })
			if (original.day == s.day && !mayBeGenuine || original.day != s.day && hasLeft) && r.isCopy(first, original) {
				original.addFiles(s.files...)
				return true
			}
		}
		return false
	})
}

// chooseResult returns the first result with totals, unless a later one is a recount:
// it has other arguments, was sent to correct the sheet with its own file, or is verified and differs.
func (r *Resolution) chooseResult(s *sheet) *Result {
	ranks := map[client.SheetState]int{client.SheetPending: 0, client.SheetRejected: 1, client.SheetCounted: 2}
	chosen := s.files[0]
	for _, f := range s.files[1:] {
		isRecount := !f.hasOwnID && (chosen.hasOwnID || !slices.Equal(f.Arguments, chosen.Arguments)) ||
			r.findSheet(f.sent.Sheet) == s && (f.OutputDigest != chosen.OutputDigest || f.Reason != chosen.Reason)
		if slices.Equal(f.Arguments, chosen.Arguments) && f.sent.NeedsVerification && !chosen.sent.NeedsVerification {
			isRecount = isRecount || f.OutputDigest != chosen.OutputDigest
		}
		if f.sent.CopyOf == "" && (ranks[f.State] > ranks[chosen.State] || f.State == chosen.State && isRecount) {
			chosen = f
		}
	}
	return chosen.Result
}

// isDelivery follows the first file, the sheet that it corrects, or a correction that makes the sheet a delivery.
func (r *Resolution) isDelivery(s *sheet, maxDepth int) bool {
	first := s.files[0]
	if s.Report.Kind == supply.KindStock {
		return false
	}
	if target := r.findSheet(first.sent.Sheet); target != nil && target != s && maxDepth > 0 && !first.sent.IsConverted && r.isDelivery(target, maxDepth-1) {
		return true
	}
	makesDelivery := func(f *file) bool { return f.sent.IsDelivery && f.sent.Sheet != "" && !f.sent.IsConverted }
	return first.sent.IsDelivery || slices.ContainsFunc(s.files, func(f *file) bool {
		return makesDelivery(f) && !slices.ContainsFunc(s.files, func(other *file) bool {
			return makesDelivery(other) && r.isUndone(other.sent) && !r.hasSeen(f.sent, r.undos[other.ID])
		})
	})
}
