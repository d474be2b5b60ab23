package resolver

import (
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// addQualifiedItems reports each item that has the name and the unit of another sheet's item, with more words.
// tally has asked about such a pair within one sheet.
func (r *Resolution) addQualifiedItems(sum *client.Sum) {
	var names []string
	isListed, hasUnit := map[string]bool{}, map[supply.Name]bool{}
	isVisited := map[*name]bool{}
	r.visitCountedRows(sum.Sheets, func(_ *sheet, row row) {
		if isVisited[row.name] {
			return
		}
		isVisited[row.name], hasUnit[supply.Name{Item: row.key.Item, Unit: row.key.Unit}] = true, true
		if !isListed[row.key.Item] {
			isListed[row.key.Item], names = true, append(names, row.Item)
		}
	})
	bases := map[string]string{} // by the keys of the open items
	for _, pair := range supply.FindQualifiedItems(names) {
		if key := supply.FoldName(names[pair.Index]); !r.getSiteList(sum.Day).confirmed[key] {
			bases[key] = names[pair.BaseIndex]
		}
	}
	if len(bases) == 0 {
		return
	}
	isSettled, isReported := map[string]bool{}, map[string]bool{}
	var reports []client.QualifiedItem
	r.visitCountedRows(sum.Sheets, func(s *sheet, current row) {
		key := current.key.Item
		if bases[key] == "" || isSettled[key] || current.quantity == 0 {
			return
		}
		baseKey, answers := supply.FoldName(bases[key]), supply.ParseOptions(s.Arguments).Answers
		isSettled[key] = answers["name:"+key] != "" || slices.ContainsFunc(s.rows, func(other row) bool { return other.key.Item == baseKey })
		// The sum of a converted sheet stays what the earlier release has shown.
		if !isReported[key] && !s.files[0].sent.IsConverted && hasUnit[supply.Name{Item: baseKey, Unit: current.key.Unit}] {
			isReported[key] = true
			reports = append(reports, client.QualifiedItem{Item: current.Item, BaseItem: bases[key], SheetID: s.ID})
		}
	})
	sum.QualifiedItems = slices.DeleteFunc(reports, func(report client.QualifiedItem) bool { return isSettled[supply.FoldName(report.Item)] })
}
