package count

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// These limits keep the totals inside a job's memory.
const (
	maxGroupCount = 20_000
	maxTermsSize  = 5 << 20
	// termOverhead is the size of a term and its map entry, without its text.
	termOverhead           = 160
	maxCachedSpellingCount = 1024
	// indexBits is enough for the index of a term within maxTermsSize.
	indexBits = 20
)

// errSplitFile ends the errors about a limit, which no repair of a row removes.
var errSplitFile = errors.New("split the file")

// term is a site, item or unit. Many groups share one.
type term struct {
	// spelling is the first one, and fieldHash covers it as the output has it.
	folded, spelling string
	fieldHash        uint64
	// total and subtotal are what the sheet's own total rows could show. subtotal
	// covers the rows since the last of those. Both wrap on overflow.
	total, subtotal quantities
	// target is the unit that a unit stands for, once that is known, or the name in a label such as "Total rice".
	target *term
	// index is the order of first appearance, until sortGroups makes it the order of the output.
	index                                                   int32
	class                                                   nameClass
	isCounted, isChecked, isAsked, isExcluded, needsEscapes bool
}

func (t *term) add(values *quantities) {
	for mark, value := range values {
		t.total[mark] += value
		t.subtotal[mark] += value
	}
}

func (t *term) hasSum(quantity *writtenQuantity) bool {
	return quantity.equals(t.total) || quantity.equals(t.subtotal)
}

type termIndex struct {
	terms    []*term
	byFolded map[string]*term
	// spellings saves folding the usual spellings of the first terms, and last saves the lookup.
	spellings    []cachedSpelling
	bySpelling   hashIndex
	last         *term
	lastSpelling string
}

type cachedSpelling struct {
	text string
	term *term
}

//go:noinline
func newTermIndex() termIndex {
	return termIndex{byFolded: map[string]*term{}, bySpelling: newHashIndex()}
}

type groupKey struct {
	site, item, unit *term
}

func (k groupKey) packIndexes() uint64 {
	return uint64(k.site.index)<<(2*indexBits) | uint64(k.item.index)<<indexBits | uint64(k.unit.index)
}

// group is one row of the output.
type group struct {
	groupKey
	totals  quantities
	history rowHistory
}

// accumulator sums the counted rows.
type accumulator struct {
	// groups is in the order of first appearance, until sortGroups.
	groups              []*group
	groupsByTerms       hashIndex
	spareGroups         []group
	sites, items, units termIndex
	all                 term
	termsSize           int
	checksum            checksum
}

func newAccumulator() *accumulator {
	return &accumulator{groupsByTerms: newHashIndex(), sites: newTermIndex(), items: newTermIndex(), units: newTermIndex()}
}

func (a *accumulator) getGroup(key groupKey) *group {
	if number := a.groupsByTerms.findEntry(key.packIndexes()).number; number != 0 {
		return a.groups[number-1]
	}
	if len(a.spareGroups) == 0 {
		a.spareGroups = make([]group, 64)
	}
	target := &a.spareGroups[0]
	target.groupKey, a.spareGroups, a.groups = key, a.spareGroups[1:], append(a.groups, target)
	a.groupsByTerms.addEntry(key.packIndexes(), len(a.groups))
	key.site.isCounted, key.item.isCounted, a.all.isCounted = true, true, true
	a.checksum.addGroup(key)
	return target
}

func (a *accumulator) addQuantity(target *group, quantity *writtenQuantity) error {
	a.checksum.addQuantity(target.groupKey, quantity)
	a.all.add(&quantity.values)
	target.site.add(&quantity.values)
	target.item.add(&quantity.values)
	return target.totals.add(quantity.values)
}

func (a *accumulator) checkLimits() error {
	switch {
	case len(a.groups) > maxGroupCount:
		return fmt.Errorf("more than %d combinations of site, item and unit; %w", maxGroupCount, errSplitFile)
	case a.termsSize > maxTermsSize:
		return fmt.Errorf("the distinct names need more than %d MiB; %w", maxTermsSize>>20, errSplitFile)
	}
	return nil
}

// internTerm keeps only the start of a spelling that is too long for checkName.
func (a *accumulator) internTerm(index *termIndex, spelling string) *term {
	if index.last != nil && index.lastSpelling == spelling {
		return index.last
	}
	index.lastSpelling = spelling
	hash := hashField(spelling)
	number := index.bySpelling.findEntry(hash).number
	if number != 0 && index.spellings[number-1].text == spelling {
		index.last = index.spellings[number-1].term
		return index.last
	}
	spelling = spelling[:min(len(spelling), maxCellSize+1)]
	folded := supply.AppendFoldedName(make([]byte, 0, 64), spelling)
	if index == &a.units {
		key, _ := supply.FoldUnit(spelling)
		folded = append(folded[:0], key...)
	}
	// A name that checkName refuses must not pass as another spelling of one that it has accepted.
	if len(folded) == 0 && !isBlank(spelling) || len(spelling) > maxCellSize || sheet.IsError(spelling) {
		folded = append(append(folded[:0], 0), spelling...)
	}
	if index.last = index.byFolded[string(folded)]; index.last == nil {
		if len(folded) == 0 {
			spelling = ""
		}
		index.last = a.addTerm(index, string(folded), spelling)
	}
	if number == 0 && len(index.spellings) < maxCachedSpellingCount {
		index.spellings = append(index.spellings, cachedSpelling{strings.Clone(spelling), index.last})
		index.bySpelling.addEntry(hash, len(index.spellings))
	}
	return index.last
}

func (a *accumulator) addTerm(index *termIndex, folded, spelling string) *term {
	// A cell is a substring of input that must not stay in memory.
	both, field := folded+spelling, supply.FormatField(spelling)
	added := &term{
		folded: both[:len(folded)], spelling: both[len(folded):], index: int32(len(index.terms)),
		fieldHash: hashField(field), needsEscapes: field != spelling,
	}
	index.terms, index.byFolded[added.folded] = append(index.terms, added), added
	a.termsSize += termOverhead + len(both)
	return added
}

func (t *term) appendField(line []byte, end byte) []byte {
	if t.needsEscapes {
		return append(append(line, supply.FormatField(t.spelling)...), end)
	}
	return append(append(line, t.spelling...), end)
}

// sortByTerm returns groups in the order of the indexes of one of their terms, and otherwise in the given order.
// It is a counting sort, which is faster and smaller than a generic one.
func sortByTerm(groups []*group, index *termIndex, getTerm func(*group) *term) []*group {
	starts, sorted := make([]int32, len(index.terms)+1), make([]*group, len(groups))
	for _, target := range groups {
		starts[getTerm(target).index+1]++
	}
	for position := range index.terms {
		starts[position+1] += starts[position]
	}
	for _, target := range groups {
		start := &starts[getTerm(target).index]
		sorted[*start] = target
		*start++
	}
	return sorted
}

// listGroupsByItem keeps the order of a.groups within each item and unit.
func (a *accumulator) listGroupsByItem() []*group {
	return sortByTerm(sortByTerm(a.groups, &a.units, func(g *group) *term { return g.unit }), &a.items,
		func(g *group) *term { return g.item })
}

// sortGroups orders the groups by their folded site, item and unit.
func (a *accumulator) sortGroups() {
	for _, index := range [...]*termIndex{&a.sites, &a.items, &a.units} {
		names := make([]string, len(index.terms))
		for position, name := range index.terms {
			names[position] = name.folded
		}
		supply.SortStrings(names)
		for position, folded := range names {
			index.byFolded[folded].index = int32(position)
		}
	}
	a.groups = sortByTerm(a.listGroupsByItem(), &a.sites, func(g *group) *term { return g.site })
}

// WriteTotals writes the output of a sheet that is counted. It returns ErrSelfCheck if that differs from the input's digits.
func (r *Result) WriteTotals(output io.Writer) error {
	const chunkSize = 16 << 10
	var written uint64
	chunk := append(make([]byte, 0, min(chunkSize+4*maxCellSize, 64*len(r.sums.groups))), supply.OutputHeader...)
	for _, target := range r.sums.groups {
		if len(chunk) > chunkSize {
			if _, err := output.Write(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
		start := len(chunk)
		chunk = target.item.appendField(target.site.appendField(chunk, ','), ',')
		chunk = target.unit.appendField(append(target.totals[r.mark].AppendDigits(chunk), ','), '\n')
		written += computeLineChecksum(chunk[start:])
	}
	if _, err := output.Write(chunk); err != nil {
		return err
	}
	if written != r.sums.checksum[r.mark] {
		return ErrSelfCheck
	}
	return nil
}
