//go:build mutation

package sim

import (
	"runtime"
	"testing"

	"cepheid.example/ceres/internal/protocol/mutation"
)

// TestRemovedRulesAreCaught searches instead of replaying, because any change to the protocol renumbers the seeds.
func TestRemovedRulesAreCaught(t *testing.T) {
	const seedCount = 30_000
	for _, rule := range mutation.Rules {
		t.Run(rule.String(), func(t *testing.T) {
			catch, err := FindCatch(rule, Options{Seed: 1}, seedCount, runtime.GOMAXPROCS(0))
			if err != nil || catch == nil {
				t.Fatalf("none of %d seeds catches the removal (error: %v)", seedCount, err)
			}
			t.Logf("seed %d: %v", catch.Seed, catch.Failure)
		})
	}
}
