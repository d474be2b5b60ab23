package sheet

import (
	"context"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// maxNameCount bounds each list of [client.Names].
const maxNameCount = 5000

// ListNames returns the names in the counted sheets of today and of the last earlier day with sheets, and the expected
// sites. Unlike a sum, it asks no device about its outbox.
func (s *Service) ListNames(ctx context.Context) (client.Names, error) {
	sites, units := map[string]string{}, map[string]string{}
	items, sheetCounts := map[string]client.UsedItem{}, map[string]int{}
	day := s.GuessToday().Day
	for range 2 {
		loaded, err := s.load(ctx, scope{day: day})
		if err == nil {
			err = event.ConvertFailures(loaded.failures)
		}
		if err != nil {
			return client.Names{}, err
		}
		sum, _ := loaded.SumDay(day, resolver.Conditions{}) // an overflowing total has its names too
		for _, report := range sum.SiteReports {
			if key := supply.FoldName(report.Site); report.State != client.SiteClosed && sites[key] == "" {
				sites[key] = report.Site
			}
		}
		for _, total := range sum.Items {
			key := supply.Name{Item: total.Item, Unit: total.Unit}.Fold()
			if total.SheetCount > sheetCounts[key.Item] {
				items[key.Item], sheetCounts[key.Item] = client.UsedItem{Item: total.Item, Unit: total.Unit}, total.SheetCount
			}
			if total.Unit != "" {
				units[key.Unit] = total.Unit
			}
		}
		index, _ := slices.BinarySearch(sum.Days, day)
		if index == 0 {
			break
		}
		day = sum.Days[index-1]
	}
	return client.Names{Sites: listSortedValues(sites), Items: listSortedValues(items), Units: listSortedValues(units)}, nil
}

func listSortedValues[Value any](byKey map[string]Value) []Value {
	values := []Value{}
	for _, key := range slices.Sorted(maps.Keys(byKey))[:min(len(byKey), maxNameCount)] {
		values = append(values, byKey[key])
	}
	return values
}
