package repair

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
)

// fullShardSize is a shard's share of 50 million outcomes.
const fullShardSize = 12_200

// BenchmarkSync reports the cost of one shard's catch-up; see journal/history-sync.md.
func BenchmarkSync(b *testing.B) {
	ids := ledgertest.ListJobIDs(0, fullShardSize)
	for _, difference := range []struct {
		name     string
		isMissed func(age int) bool
	}{
		{"none", func(int) bool { return false }},
		{"one recent", func(age int) bool { return age == 2 }},
		{"an hour away", func(age int) bool { return age > 0 && age <= 37 }},
		{"a day away", func(age int) bool { return age > 0 && age <= 880 }},
		{"one old", func(age int) bool { return age == 10_000 }},
		{"1% scattered", func(age int) bool { return age%100 == 50 }},
		{"all", func(int) bool { return true }},
	} {
		b.Run(difference.name, func(b *testing.B) {
			var cost syncCost
			for b.Loop() {
				cost = measureSync(b, ids, func(index int) bool { return difference.isMissed(fullShardSize - 1 - index) })
			}
			b.ReportMetric(float64(cost.missedBytes), "missed-B")
			b.ReportMetric(float64(cost.requestBytes+cost.replyBytes-cost.missedBytes), "overhead-B")
			b.ReportMetric(float64(cost.roundTripCount), "round-trips")
			b.ReportMetric(float64(cost.scannedCount), "records-read")
		})
	}
}
