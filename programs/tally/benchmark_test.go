package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/programs/internal/guesttest"
)

// generateTimedSheet returns rowCount shuffled rows of 40 items. formatRow takes a row's index, names and quantity.
func generateTimedSheet(header string, rowCount int, formatRow func(index int, names, quantity string) string) string {
	goods := strings.Split("Rice,kg;Cooking oil,l;Blankets,pcs;Water,L;Soap,bars;Beans,kg;Tarpaulins,pcs;Hygiene kits,kits;Diesel,l;Maize flour,bags", ";")
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]string, rowCount)
	for index := range rows {
		item, unit, _ := strings.Cut(goods[index%len(goods)], ",")
		names := fmt.Sprintf("Camp %d,%s %d,%s", 1+index/40, item, 1+index%40/len(goods), unit)
		rows[index] = formatRow(index, names, fmt.Sprint(500+random.IntN(500), []string{"", "", ".5"}[index%3]))
	}
	random.Shuffle(rowCount, func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return header + strings.Join(rows, "")
}

// BenchmarkSheets reports the median CPU time of a job in a warm executor.
func BenchmarkSheets(b *testing.B) {
	const stockHeader = "Site,Item,Unit,Stock on hand\n"
	formatStock := func(_ int, names, quantity string) string { return names + "," + quantity + "\n" }
	formatDelivery := func(index int, names, quantity string) string {
		return fmt.Sprintf("2027-01-09,WB-%d,%s,%s,%s\r\n", 1000+index/8, names, quantity, []string{"", "checked"}[index%2])
	}
	for _, test := range []struct{ name, input string }{
		{"stock=1", generateTimedSheet(stockHeader, 1, formatStock)},
		{"stock=40", generateTimedSheet(stockHeader, 40, formatStock)},
		{"stock=1000", generateTimedSheet(stockHeader, 1000, formatStock)},
		{"deliveries=1000", generateTimedSheet("Date,Waybill,Site,Item,Unit,Qty received,Remarks\r\n", 1000, formatDelivery)},
		{"workbook=40", string(makeWorkbook(generateTimedSheet(stockHeader, 40, formatStock)).encodeFile(b))},
		{"workbook=1000", string(makeWorkbook(generateTimedSheet(stockHeader, 1000, formatStock)).encodeFile(b))},
		{"stock=20000", generateTimedSheet(stockHeader, 20_000, formatStock)},
	} {
		b.Run(test.name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				result := guesttest.RunJob(b, []byte(test.input))
				if result.ExitCode != 0 {
					b.Fatalf("exit code is %d: %s", result.ExitCode, result.Stderr)
				}
				times = append(times, result.CPUTime)
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "cpu-ms")
		})
	}
}
