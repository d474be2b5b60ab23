package sheet

import "cepheid.example/ceres/internal/supply"

// maxComparedSheets bounds the earlier sheets with one site and item that a row is compared with.
const maxComparedSheets = 1000

// rowIndex finds the sheets that have rows in common, which an edit under another name has with its original.
type rowIndex struct {
	byNameIndex []*postings // spellings of one name share theirs
	lineages    []*lineage
	rowCounts   []int
}

// postings holds the quantity of one site, item and unit in each added lineage.
type postings struct {
	quantities     []supply.Quantity
	lineageIndexes []int32
}

func newRowIndex(names []supply.Name) *rowIndex {
	index, byFoldedName := &rowIndex{}, map[supply.Name]*postings{}
	for _, name := range names {
		key := name.Fold()
		if byFoldedName[key] == nil {
			byFoldedName[key] = &postings{}
		}
		index.byNameIndex = append(index.byNameIndex, byFoldedName[key])
	}
	return index
}

// listNonzeroRows omits the zeros, which all sheets from one template have in common.
func listNonzeroRows(l *lineage) []row {
	rows := make([]row, 0, len(l.getLatest().rows))
	for _, row := range l.getLatest().rows {
		if row.quantity != 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

func (x *rowIndex) addLineage(l *lineage) {
	rows := listNonzeroRows(l)
	for _, row := range rows {
		p := x.byNameIndex[row.nameIndex]
		p.quantities, p.lineageIndexes = append(p.quantities, row.quantity), append(p.lineageIndexes, int32(len(x.lineages)))
	}
	x.lineages, x.rowCounts = append(x.lineages, l), append(x.rowCounts, len(rows))
}

// findSimilar returns a comparable lineage such that at least half of the rows of the smaller one are in both, or nil.
func (x *rowIndex) findSimilar(l *lineage, isComparable func(*lineage) bool) (similar *lineage, equalCount int) {
	rows, equalCounts := listNonzeroRows(l), map[int32]int{}
	for _, row := range rows {
		p := x.byNameIndex[row.nameIndex]
		start := max(0, len(p.quantities)-maxComparedSheets)
		for offset, quantity := range p.quantities[start:] {
			if quantity == row.quantity {
				equalCounts[p.lineageIndexes[start+offset]]++
			}
		}
	}
	for index, count := range equalCounts {
		other := x.lineages[index]
		isBetter := count > equalCount || count == equalCount && other.originalID < similar.originalID
		if 2*count >= min(len(rows), x.rowCounts[index]) && isBetter && isComparable(other) {
			similar, equalCount = other, count
		}
	}
	return similar, equalCount
}
