package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/supply"
)

// These limits keep the totals inside a job's memory.
const (
	maxGroupCount = 20_000
	maxTermsSize  = 3 << 20
	maxAreaCount  = 50_000
	// termOverhead is the size of a term and its map entry, without its text.
	termOverhead           = 112
	maxCachedSpellingCount = 1024
)

// term is a site, item or unit. Many groups share one.
type term struct {
	folded, firstSpelling string
	// total and subtotal are what the sheet's own total rows could show. subtotal
	// covers the rows since the last of those. Both wrap on overflow.
	total, subtotal quantities
}

func (t *term) add(values quantities) {
	for mark, value := range values {
		t.total[mark] += value
		t.subtotal[mark] += value
	}
}

func (t *term) hasSum(quantity writtenQuantity) bool {
	return quantity.equals(t.total) || quantity.equals(t.subtotal)
}

type termIndex struct {
	byFolded map[string]*term
	// bySpelling saves folding the usual spelling of the first terms.
	bySpelling map[string]*term
}

func newTermIndex() *termIndex { return &termIndex{map[string]*term{}, map[string]*term{}} }

type groupKey struct {
	site, item, unit *term
}

func (k groupKey) getSpelling() supply.Name {
	return supply.Name{Site: k.site.firstSpelling, Item: k.item.firstSpelling, Unit: k.unit.firstSpelling}
}

// group is one row of the output.
type group struct {
	totals quantities
	// first is nil if the group's first row has the spelling of its terms and no pack size.
	first *firstRow
}

type firstRow struct {
	name     supply.Name
	packSize string
}

// accumulator sums the counted rows.
type accumulator struct {
	groups              map[groupKey]*group
	sites, items, units *termIndex
	all                 term
	termsSize           int
}

func newAccumulator() *accumulator {
	return &accumulator{groups: map[groupKey]*group{}, sites: newTermIndex(), items: newTermIndex(), units: newTermIndex()}
}

func (a *accumulator) addRecord(r *record) error {
	key := groupKey{a.internTerm(a.sites, r.name.Site), a.internTerm(a.items, r.name.Item), a.internTerm(a.units, r.name.Unit)}
	target := a.groups[key]
	if target == nil {
		target = &group{}
		a.groups[key] = target
		if r.name != key.getSpelling() || r.packSize != "" {
			target.first = &firstRow{supply.Name{Site: a.keepText(r.name.Site), Item: a.keepText(r.name.Item), Unit: a.keepText(r.name.Unit)}, a.keepText(r.packSize)}
			a.termsSize += termOverhead
		}
	}
	firstPackSize := ""
	if target.first != nil {
		firstPackSize = target.first.packSize
	}
	switch {
	case len(a.groups) > maxGroupCount:
		return fmt.Errorf("more than %d combinations of site, item and unit; split the file", maxGroupCount)
	case a.termsSize > maxTermsSize:
		return fmt.Errorf("the distinct names need more than %d MiB; split the file", maxTermsSize>>20)
	case r.packSize != firstPackSize:
		return fmt.Errorf("the pack size %.40q differs from %.40q in an earlier row of this site and item; put the size in the item or the unit", r.packSize, firstPackSize)
	}
	a.all.add(r.quantity.values)
	key.site.add(r.quantity.values)
	key.item.add(r.quantity.values)
	return target.totals.add(r.quantity.values)
}

func (a *accumulator) internTerm(terms *termIndex, spelling string) *term {
	if result := terms.bySpelling[spelling]; result != nil {
		return result
	}
	folded := foldName(spelling)
	result := terms.byFolded[folded]
	if result == nil {
		result = &term{folded: a.keepText(folded), firstSpelling: a.keepText(spelling)}
		terms.byFolded[result.folded] = result
		a.termsSize += termOverhead
		if len(terms.bySpelling) < maxCachedSpellingCount {
			terms.bySpelling[result.firstSpelling] = result
		}
	}
	return result
}

func foldName(spelling string) string { return supply.Name{Site: spelling}.Fold().Site }

// keepText copies a cell, which is a substring of input that must not stay in memory.
func (a *accumulator) keepText(text string) string {
	a.termsSize += len(text)
	return strings.Clone(text)
}

func (a *accumulator) listTotals(mark decimalMark) []supply.Total {
	keys := slices.AppendSeq(make([]groupKey, 0, len(a.groups)), maps.Keys(a.groups))
	slices.SortFunc(keys, func(a, b groupKey) int { return supply.CompareNames(a.getFoldedName(), b.getFoldedName()) })
	totals := make([]supply.Total, len(keys))
	for index, key := range keys {
		target := a.groups[key]
		totals[index] = supply.Total{Name: key.getSpelling(), Quantity: target.totals[mark]}
		if target.first != nil {
			totals[index].Name = target.first.name
		}
	}
	return totals
}

func (k groupKey) getFoldedName() supply.Name {
	return supply.Name{Site: k.site.folded, Item: k.item.folded, Unit: k.unit.folded}
}
