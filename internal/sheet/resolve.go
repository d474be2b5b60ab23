package sheet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
)

// resolver decides about the latest version of each lineage, given the lineages that it has counted before.
type resolver struct {
	*Batch
	moveTargets map[string]bool
	names       map[*lineage]string // the folded names that several lineages share
	// The counted lineages, by the digests of their versions, and by name and profile key.
	byInput, byOutput map[string][]*lineage
	byName            map[[2]string]*lineage
	withdrawnByInput  map[string][]*lineage
	rows              *rowIndex
}

func newResolver(batch *Batch, lineages []*lineage) *resolver {
	r := &resolver{
		Batch: batch, moveTargets: map[string]bool{}, names: map[*lineage]string{},
		byInput: map[string][]*lineage{}, byOutput: map[string][]*lineage{}, byName: map[[2]string]*lineage{},
		withdrawnByInput: map[string][]*lineage{}, rows: newRowIndex(batch.names),
	}
	for id, value := range batch.records {
		if strings.HasSuffix(id, movedSuffix) {
			r.moveTargets[value.ID] = true
		}
	}
	firstByName := map[string]*lineage{}
	for _, l := range lineages {
		name := FoldName(l.originalID)
		if first := firstByName[name]; first != nil && name != "" {
			r.names[first], r.names[l] = name, name
		}
		firstByName[name] = l
		if l.getLatest().State == client.SheetWithdrawn {
			for _, version := range l.versions {
				r.withdrawnByInput[version.inputDigest] = append(r.withdrawnByInput[version.inputDigest], l)
			}
		}
	}
	return r
}

// comparePrecedence puts first the lineage that counts if two are the same sheet.
func (r *resolver) comparePrecedence(left, right *lineage) int {
	rank := func(l *lineage) int {
		switch {
		case l.getLatest().State != client.SheetCounted:
			return 2
		case r.hasAnswer(l):
			return -1
		case len(l.versions) == 1 && r.hasRecord(l.originalID, undecidedSuffix):
			return 1
		}
		return 0
	}
	return cmp.Or(
		cmp.Compare(rank(left), rank(right)), cmp.Compare(len(right.versions), len(left.versions)),
		cmp.Compare(len(left.originalID), len(right.originalID)), strings.Compare(left.originalID, right.originalID),
	)
}

// hasAnswer reports whether l is confirmed because of a question to its sender, and not one of the sum.
// That says nothing about a sheet with the same totals, which is therefore compared with l.
func (r *resolver) hasAnswer(l *lineage) bool {
	return slices.ContainsFunc(l.versions, func(version *listedVersion) bool {
		confirmation, isConfirmed := r.records[version.ID+confirmedSuffix]
		return isConfirmed && (confirmation.Question != "" || r.hasRecord(version.ID, undecidedSuffix))
	})
}

// resolveUndated decides about a lineage that may belong to the batch's day.
func (r *resolver) resolveUndated(l *lineage) client.Sheet {
	latest := l.getLatest()
	switch other := r.findDuplicated(l); {
	case other != nil:
		duplicate := makeDuplicate(latest.ID, other.ID)
		duplicate.Question, duplicate.Reason = client.QuestionUnassigned, duplicate.Reason+"; assign it to this day, or other days report it"
		return duplicate
	case latest.State == client.SheetPending:
		return latest.Sheet
	}
	return makeUndecided(latest.ID, &record{Question: client.QuestionUnassigned, Reason: explainMissingDay(l.originalID)})
}

func makeDuplicate(id, otherID string) client.Sheet {
	return client.Sheet{ID: id, State: client.SheetDuplicate, OtherID: otherID, Reason: "it is a copy of " + otherID}
}

// areInOneBatch is true of all lineages of a day's sum, whatever their IDs.
func (r *resolver) areInOneBatch(left, right *lineage) bool {
	return r.day != "" || getDirectory(left.originalID) == getDirectory(right.originalID)
}

func (r *resolver) resolveLatest(l *lineage) client.Sheet {
	latest := l.getLatest()
	if other := r.findDuplicated(l); other != nil {
		return makeDuplicate(latest.ID, other.ID)
	}
	if latest.State != client.SheetCounted {
		return latest.Sheet
	}
	isConfirmed := slices.ContainsFunc(l.versions, func(version *listedVersion) bool { return r.hasRecord(version.ID, confirmedSuffix) })
	question := r.checkRevisions(l)
	if question == nil && !isConfirmed {
		question = r.compareWithCounted(l)
	}
	if question != nil {
		return makeUndecided(latest.ID, question)
	}
	r.registerCounted(l, isConfirmed)
	return latest.Sheet
}

// findDuplicated returns the version of a counted sheet in the same batch of which l is a byte-identical copy.
func (r *resolver) findDuplicated(l *lineage) *listedVersion {
	input := l.getLatest().inputDigest
	for _, other := range r.byInput[input] {
		// A sheet that was corrected to a version that the other has replaced is not a mere copy.
		if !r.areInOneBatch(l, other) || len(l.versions) > 1 && other.getLatest().inputDigest != input {
			continue
		}
		for _, version := range slices.Backward(other.versions) {
			if version.inputDigest == input {
				return version
			}
		}
	}
	return nil
}

// checkRevisions returns a question if the latest version may not be meant to replace the earlier ones.
func (r *resolver) checkRevisions(l *lineage) *record {
	latest := l.getLatest()
	switch {
	case r.hasRecord(latest.ID, confirmedSuffix):
		return nil
	case l.versions[0].numbers != nil && !r.hasRecord(l.versions[0].ID, confirmedSuffix):
		return &record{Reason: "it corrects " + l.originalID + ", which does not exist"}
	case len(l.versions) == 1 && misspeltRevisionPattern.MatchString(latest.ID):
		return &record{Reason: "its ID looks like a correction, but does not end in " + revisionSeparator + "N"}
	case len(l.versions) == 1:
		return nil
	}
	if previous := l.versions[len(l.versions)-2]; r.areRivals(previous, latest) {
		return &record{ID: previous.ID, Question: client.QuestionAlreadyCorrected, Reason: "it and " + previous.ID + " are two corrections of one sheet"}
	}
	var baseline *listedVersion
	for _, version := range l.versions {
		if version.outputDigest != "" && (baseline == nil || r.hasRecord(version.ID, confirmedSuffix)) {
			baseline = version
		}
	}
	if baseline == nil || latest.outputDigest == "" {
		return nil
	}
	if change := describeSiteChange(r.makeProfile(latest), r.makeProfile(baseline), baseline.ID); change != "" {
		return &record{ID: baseline.ID, Question: client.QuestionOtherSites, Reason: change}
	}
	return nil
}

// areRivals reports whether the sender of one revision cannot have seen the other. Only hand-made IDs can be such.
func (r *resolver) areRivals(previous, latest *listedVersion) bool {
	if len(previous.numbers) != len(latest.numbers) {
		return len(previous.numbers) > len(latest.numbers)
	}
	last := len(latest.numbers) - 1
	isByCommand := r.moveTargets[previous.ID] || previous.State == client.SheetWithdrawn
	return slices.Equal(previous.numbers, latest.numbers) || isByCommand && latest.numbers[last] != previous.numbers[last]+1
}

// compareWithCounted returns a question if l may be a counted sheet in another form.
func (r *resolver) compareWithCounted(l *lineage) *record {
	if question, isAsked := r.records[l.originalID+undecidedSuffix]; isAsked && len(l.versions) == 1 {
		return &question
	}
	for _, other := range r.withdrawnByInput[l.getLatest().inputDigest] {
		if len(l.versions) == 1 && len(l.getLatest().rows) > 0 && r.areInOneBatch(l, other) {
			return &record{Reason: "it is a copy of a version of " + other.originalID + ", which was withdrawn"}
		}
	}
	for _, version := range r.listOwnVersions(l) {
		for _, other := range slices.Concat(r.byInput[version.inputDigest], r.byOutput[version.outputDigest]) {
			if !r.areOnDifferentDays(l, other) && (r.hasAnswer(other) || !r.hasRecord(other.getLatest().ID, confirmedSuffix)) {
				return &record{ID: other.getLatest().ID, Reason: version.ID + " has the same totals as a version of " + other.originalID}
			}
		}
	}
	for _, key := range r.listNameKeys(l) {
		if other := r.byName[key]; other != nil {
			otherID := other.getLatest().ID
			return &record{ID: otherID, Question: client.QuestionKnownName, Reason: "it may be an edit of " + otherID + ", which has its name"}
		}
	}
	other, equalCount := r.rows.findSimilar(l, func(other *lineage) bool { return !r.areOnDifferentDays(l, other) })
	if other != nil {
		otherID := other.getLatest().ID
		return &record{ID: otherID, Reason: fmt.Sprintf("%d of its %d totals are also in %s, so one may be an edit or a part of the other", equalCount, len(l.getLatest().rows), otherID)}
	}
	return nil
}

func (r *resolver) areOnDifferentDays(left, right *lineage) bool {
	leftDay, rightDay := GetDay(left.originalID), GetDay(right.originalID)
	return r.day == "" && leftDay != "" && rightDay != "" && leftDay != rightDay
}

// listOwnVersions omits the versions without rows, and another site's sheet that replaced l by mistake and was reverted.
func (r *resolver) listOwnVersions(l *lineage) []*listedVersion {
	var versions []*listedVersion
	for index, version := range l.versions {
		isOuter := index == 0 || version == l.getLatest()
		if len(version.rows) > 0 && (isOuter || r.makeProfile(version).resembles(r.makeProfile(l.getLatest()))) {
			versions = append(versions, version)
		}
	}
	return versions
}

func (r *resolver) listNameKeys(l *lineage) [][2]string {
	name, isShared := r.names[l]
	if !isShared || len(l.getLatest().rows) == 0 {
		return nil
	}
	var keys [][2]string
	for _, key := range r.makeProfile(l.getLatest()).listKeys(len(l.getLatest().rows)) {
		keys = append(keys, [2]string{name, key})
	}
	return keys
}

// registerCounted makes l known to the lineages after it. A confirmed one raises no question about them.
func (r *resolver) registerCounted(l *lineage, isConfirmed bool) {
	for _, version := range r.listOwnVersions(l) {
		r.byInput[version.inputDigest] = append(r.byInput[version.inputDigest], l)
		if !isConfirmed || r.hasAnswer(l) {
			r.byOutput[version.outputDigest] = append(r.byOutput[version.outputDigest], l)
		}
	}
	if !isConfirmed {
		r.rows.addLineage(l)
		for _, key := range r.listNameKeys(l) {
			r.byName[key] = l
		}
	}
}
