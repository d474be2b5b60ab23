package resolver

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
)

func TestFindSimilarSites(t *testing.T) {
	for pair, isSimilar := range map[string]bool{
		"Hilltop/Hiltop": true, "Camp 7/cmap-7": true, "Camp 7/Cam 7": true, "Riverside/Riverzide": true,
		"São Bento/Sao Bentto": true, "Киев/Києв": true,
		"Camp 7/Camp 8": false, "Camp 1/Camp 11": false, "Camp A/Camp B": false, "Zone II/Zone III": false,
		"Camp East/Camp West": false, "Camp 7/Cmap 8": false, "Northgate/Southgate": false,
	} {
		left, right, _ := strings.Cut(pair, "/")
		leftKey, rightKey := supply.FoldSite(left), supply.FoldSite(right)
		var expected map[string][]string
		if isSimilar {
			expected = map[string][]string{leftKey: {rightKey}, rightKey: {leftKey}}
		}
		actual := findSimilarSites(map[string]string{leftKey: left, rightKey: right})
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("findSimilarSites(%s) = %q; expected %q", pair, actual, expected)
		}
	}
}
