package sheet

import (
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/supply"
)

type accumulator struct {
	name        supply.Name // as the first counted sheet spells it
	quantity    supply.Quantity
	sheetCount  int
	lastVersion *listedVersion
}

type table map[supply.Name]*accumulator

func (t table) getAccumulator(name supply.Name) *accumulator {
	key := name.Fold()
	if t[key] == nil {
		t[key] = &accumulator{name: name}
	}
	return t[key]
}

func (t table) listTotals() []client.Total {
	totals := make([]client.Total, 0, len(t))
	for _, key := range slices.SortedFunc(maps.Keys(t), supply.CompareNames) {
		total := t[key]
		totals = append(totals, client.Total{
			Site: total.name.Site, Item: total.name.Item, Unit: total.name.Unit, Quantity: total.quantity.String(), SheetCount: total.sheetCount,
		})
	}
	return totals
}

// ComputeTotals adds up those of sheets that Resolve has counted, per site and item, and per item.
func (b *Batch) ComputeTotals(sheets []client.Sheet) (sites, items []client.Total, err error) {
	siteTable, itemTable := table{}, table{}
	accumulators := make([][2]*accumulator, len(b.names))
	for _, sheet := range sheets {
		if sheet.State != client.SheetCounted {
			continue
		}
		version := b.findVersion(sheet.ID)
		for _, row := range version.rows {
			if name := b.names[row.nameIndex]; accumulators[row.nameIndex][0] == nil {
				accumulators[row.nameIndex] = [2]*accumulator{siteTable.getAccumulator(name), itemTable.getAccumulator(supply.Name{Item: name.Item, Unit: name.Unit})}
			}
			for _, total := range accumulators[row.nameIndex] {
				total.quantity, err = total.quantity.Add(row.quantity)
				if err != nil {
					return nil, nil, newError(client.CodeInvalidRequest, "cannot add item %q of sheet %q: %v", total.name.Item, sheet.ID, err)
				}
				if total.lastVersion != version {
					total.lastVersion = version
					total.sheetCount++
				}
			}
		}
	}
	return siteTable.listTotals(), itemTable.listTotals(), nil
}
