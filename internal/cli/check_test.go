package cli

import (
	"strings"
	"testing"
)

func TestCheckWarnsOfARunAboveTheTimeLimit(t *testing.T) {
	for _, test := range []struct {
		usedMillis     int64
		limit          string
		expectsWarning bool
	}{{5000, "", false}, {5001, "", true}, {7150, "", true}, {10000, "time", false}} {
		var stderr strings.Builder
		report := checkReport{Limit: test.limit, CPUMillis: limitUsage{test.usedMillis, 5000}}
		report.printTimeWarning(&Console{Stderr: &stderr})
		if strings.Contains(stderr.String(), "other devices") != test.expectsWarning {
			t.Errorf("%+v: stderr is %q", test, stderr.String())
		}
	}
}
