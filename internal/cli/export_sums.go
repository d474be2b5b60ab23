package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/export"
)

// sumExport writes the sum of each day that has an exported sheet.
type sumExport struct {
	source        exportSource
	sheetIDs      map[string]bool
	incompleteErr error
}

func (e *sumExport) noteEntry(entry *export.Entry) {
	if sheet.IsResolverInput(entry.ID, entry.Spec.Program) {
		e.sheetIDs[entry.ID] = true
	}
}

// listDays adds the days of the exported IDs to knownDays, because a job with its own ID is in no log of days.
func (e *sumExport) listDays(knownDays []string) []string {
	days := slices.Clone(knownDays)
	for id := range e.sheetIDs {
		if day := sheet.GetDay(id); day != "" && !slices.Contains(days, day) {
			days = append(days, day)
		}
	}
	slices.Sort(days)
	return days
}

func (e *sumExport) writeSums(ctx context.Context, prefix string, writer *export.Writer) error {
	if len(e.sheetIDs) == 0 {
		return nil
	}
	for days := []string{cmp.Or(sheet.GetDay(prefix), client.NoDay)}; len(days) > 0; days = days[1:] {
		sum, err := e.source.SumDay(ctx, days[0])
		if err != nil {
			return fmt.Errorf("sum the day %s: %w", days[0], err)
		}
		if sum.Day == client.NoDay {
			days = append(days, e.listDays(sum.Days)...)
			sum.Sheets = slices.DeleteFunc(sum.Sheets, func(listed client.Sheet) bool { return !e.sheetIDs[listed.ID] })
		}
		if !slices.ContainsFunc(sum.Sheets, func(listed client.Sheet) bool {
			return e.sheetIDs[listed.ID] && cmp.Or(listed.Day, client.NoDay) == sum.Day
		}) {
			continue
		}
		err = e.writeSum(sum, writer)
		if err != nil {
			return err
		}
	}
	return nil
}

// writeSum writes only the states of the sheets without a day, whose total has no meaning.
func (e *sumExport) writeSum(sum *client.Sum, writer *export.Writer) (err error) {
	writer.ReportSum(sum)
	for name, rows := range makeSumTables(sum) {
		if sum.Day != client.NoDay || name == "sheets" {
			var table bytes.Buffer
			err = cmp.Or(err, newCSVWriter(&table, &Console{}).writeTable(rows), writer.AddSumFile(sum.Day, name+".csv", table.Bytes()))
		}
	}
	if sum.Day == client.NoDay {
		return err
	}
	if !sum.Complete {
		e.incompleteErr = errors.Join(e.incompleteErr, fmt.Errorf("%s: %w", sum.Day, checkSum(sum)))
	}
	var encoded bytes.Buffer
	return cmp.Or(err, writeJSONLine(&encoded, sum), writer.AddSumFile(sum.Day, "sum.json", encoded.Bytes()))
}
