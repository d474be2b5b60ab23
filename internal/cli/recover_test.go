package cli

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"cepheid.example/ceres/client"
)

func TestRecoveryWaitsWhileBlockedShardsDecrease(t *testing.T) {
	var slowDecrease []int
	for count := 100; count >= 0; count-- {
		slowDecrease = append(slowDecrease, count)
	}
	for name, test := range map[string]struct {
		blockedCounts []int
		expected      int
	}{
		"none blocked":            {[]int{0}, 0},
		"blocked while copying":   {[]int{1005, 12, 0}, 0},
		"longer than the timeout": {slowDecrease, 0},
		"blocked permanently":     {[]int{1005, 12, 12}, 12},
	} {
		synctest.Test(t, func(t *testing.T) {
			planCount := 0
			plan, err := awaitSettledPlan(t.Context(), false, func() (*client.RecoveryPlan, error) {
				planCount++
				return &client.RecoveryPlan{BlockedShards: test.blockedCounts[planCount-1]}, nil
			})
			if err != nil || plan.BlockedShards != test.expected || planCount != len(test.blockedCounts) {
				t.Errorf("%s: plan %d is %+v with error %v; expected plan %d with %d blocked shards", name, planCount, plan, err, len(test.blockedCounts), test.expected)
			}
		})
	}
}

func TestRecoveryOutlastsFailedChecks(t *testing.T) {
	for failureCount, isErrorExpected := range map[int]bool{3: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			planCount := 0
			_, err := awaitSettledPlan(t.Context(), true, func() (*client.RecoveryPlan, error) {
				planCount++
				if planCount <= failureCount {
					return nil, &client.Error{Code: client.CodeTimeout, StatusCode: http.StatusServiceUnavailable}
				}
				return &client.RecoveryPlan{}, nil
			})
			if (err != nil) != isErrorExpected || err != nil && !strings.Contains(err.Error(), "was applied") {
				t.Errorf("%d failed checks give error %v; expected one that says that the step was applied: %t", failureCount, err, isErrorExpected)
			}
		})
	}
}
