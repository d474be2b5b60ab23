package main

import (
	"fmt"
	"io"
	"sort"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// These limits keep the totals inside a job's memory.
const (
	maxGroupCount = 20_000
	maxTermsSize  = 3 << 20
	maxAreaCount  = 50_000
	// termOverhead is the size of a term and its map entry, without its text.
	termOverhead           = 128
	maxCachedSpellingCount = 1024
)

// term is a site, item or unit. Many groups share one.
type term struct {
	folded, firstSpelling string
	// total and subtotal are what the sheet's own total rows could show. subtotal
	// covers the rows since the last of those. Both wrap on overflow.
	total, subtotal quantities
	// index is the order of first appearance. checkUnlabelledTotals sets groupCount, and
	// ownItemCount for the groups of a site whose item no other site has.
	index, groupCount, ownItemCount int32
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

//go:noinline
func newTermIndex() *termIndex { return &termIndex{map[string]*term{}, map[string]*term{}} }

type groupKey struct {
	site, item, unit *term
}

func (k groupKey) getSpelling() supply.Name {
	return supply.Name{Site: k.site.firstSpelling, Item: k.item.firstSpelling, Unit: k.unit.firstSpelling}
}

// group is one row of the output.
type group struct {
	groupKey
	totals quantities
	// first is nil if the group's first row has the spelling of its terms and no pack size.
	first   *firstRow
	history rowHistory
}

// groupSorter uses the sort that archive/zip links already. slices.SortFunc would reduce the largest input.
type groupSorter struct {
	groups  []*group
	compare func(a, b *group) int
}

func (s *groupSorter) Len() int           { return len(s.groups) }
func (s *groupSorter) Less(i, j int) bool { return s.compare(s.groups[i], s.groups[j]) < 0 }
func (s *groupSorter) Swap(i, j int)      { s.groups[i], s.groups[j] = s.groups[j], s.groups[i] }

func sortGroups(groups []*group, compare func(a, b *group) int) {
	sort.Sort(&groupSorter{groups, compare})
}

type firstRow struct {
	name     supply.Name
	packSize string
}

// accumulator sums the counted rows.
type accumulator struct {
	// groups is keyed by the indexes of the three terms.
	groups              map[uint64]*group
	sites, items, units *termIndex
	all                 term
	termsSize           int
}

//go:noinline
func newAccumulator() *accumulator {
	return &accumulator{groups: map[uint64]*group{}, sites: newTermIndex(), items: newTermIndex(), units: newTermIndex()}
}

// addRecord adds r to its group, if repeats finds that the group's rows add up.
func (a *accumulator) addRecord(h *header, r *record, repeats *repeatChecker) error {
	siteCount := len(a.sites.byFolded)
	key := groupKey{a.internTerm(a.sites, r.name.Site), a.internTerm(a.items, r.name.Item), a.internTerm(a.units, r.name.Unit)}
	termIndexes := uint64(key.site.index)<<40 | uint64(key.item.index)<<20 | uint64(key.unit.index)
	target := a.groups[termIndexes]
	if target == nil {
		target = &group{groupKey: key}
		a.groups[termIndexes] = target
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
	err := repeats.checkRecord(h, r, target)
	if err == nil && len(a.sites.byFolded) > siteCount {
		err = checkSiteName(r.name.Site, a.sites)
	}
	if err != nil {
		return err
	}
	a.all.add(r.quantity.values)
	key.site.add(r.quantity.values)
	key.item.add(r.quantity.values)
	key.unit.add(r.quantity.values)
	return target.totals.add(r.quantity.values)
}

func (a *accumulator) internTerm(terms *termIndex, spelling string) *term {
	if result := terms.bySpelling[spelling]; result != nil {
		return result
	}
	folded := supply.FoldName(spelling)
	result := terms.byFolded[folded]
	if result == nil {
		result = &term{folded: a.keepText(folded), firstSpelling: a.keepText(spelling), index: int32(len(terms.byFolded))}
		terms.byFolded[result.folded] = result
		a.termsSize += termOverhead
		if len(terms.bySpelling) < maxCachedSpellingCount {
			terms.bySpelling[result.firstSpelling] = result
		}
	}
	return result
}

// keepText copies a cell, which is a substring of input that must not stay in memory.
//
//go:noinline
func (a *accumulator) keepText(text string) string {
	a.termsSize += len(text)
	return strings.Clone(text)
}

// takeGroups empties the accumulator, so that its maps do not stay in memory beside the output.
func (a *accumulator) takeGroups() []*group {
	groups := make([]*group, 0, len(a.groups))
	for _, target := range a.groups {
		groups = append(groups, target)
	}
	*a = accumulator{}
	return groups
}

// writeGroups converts few groups at a time. A slice of all totals needs 1 MiB of contiguous memory, which a full heap lacks.
func writeGroups(output io.Writer, groups []*group, mark decimalMark) (err error) {
	const chunkSize = 128
	var totals []supply.Total
	for start := 0; err == nil && (start == 0 || start < len(groups)); start += chunkSize {
		totals = totals[:0]
		for _, target := range groups[start:min(len(groups), start+chunkSize)] {
			total := supply.Total{Name: target.getSpelling(), Quantity: target.totals[mark]}
			if target.first != nil {
				total.Name = target.first.name
			}
			totals = append(totals, total)
		}
		err = supply.WriteTotals(&chunkWriter{output, start > 0}, totals)
	}
	return err
}

// chunkWriter omits the first line if isInHeader is set.
type chunkWriter struct {
	output     io.Writer
	isInHeader bool
}

func (w *chunkWriter) Write(text []byte) (int, error) {
	offset := 0
	for ; w.isInHeader && offset < len(text); offset++ {
		w.isInHeader = text[offset] != '\n'
	}
	size, err := w.output.Write(text[offset:])
	return offset + size, err
}

func (k groupKey) getFoldedName() supply.Name {
	return supply.Name{Site: k.site.folded, Item: k.item.folded, Unit: k.unit.folded}
}
