package legacy

import (
	"hash/maphash"
	"regexp"
	"slices"

	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// Similarity only raises questions. No total depends on it.

var (
	hashSeed    = maphash.MakeSeed()
	copyPattern = regexp.MustCompile(`(?:\.(?:csv|tsv|txt|xlsx)|\s*\(\d+\)|[/ _.-]+(?:copy|corrected|correction|fixed|final|new|rev[a-z]{0,6}|v)[ _.-]*\d*|[\s/]+)+$`)
)

// foldFileName ignores letter case, the extension, and suffixes such as "corrected" and "v2".
func foldFileName(name string) string { return copyPattern.ReplaceAllString(supply.FoldText(name), "") }

// profile is what two deliveries are compared by.
type profile struct {
	fileName    string
	totalHashes []uint64 // of the nonzero totals, sorted
}

func (r *Resolution) getProfile(v *version) *profile {
	if v.profile == nil {
		v.profile = &profile{fileName: foldFileName(resolver.CleanName(v.sent.Name))}
		for _, total := range v.ListTotals() {
			if total.Quantity != 0 {
				key := total.Fold()
				key.Site = supply.FoldSite(total.Site)
				v.profile.totalHashes = append(v.profile.totalHashes, maphash.Comparable(hashSeed, supply.Total{Name: key, Quantity: total.Quantity}))
			}
		}
		slices.Sort(v.profile.totalHashes)
	}
	return v.profile
}

// mayBeEdit reports whether any versions of two sheets have the same file name, or half of their totals in common.
func (r *Resolution) mayBeEdit(left, right *version) bool {
	for _, leftMember := range left.lineage {
		for _, rightMember := range right.lineage {
			a, b := r.getProfile(leftMember), r.getProfile(rightMember)
			if a.fileName != "" && a.fileName == b.fileName || haveHalfInCommon(a.totalHashes, b.totalHashes) {
				return true
			}
		}
	}
	return false
}

// haveHalfInCommon reports whether at least half of the shorter of two sorted lists is in both.
func haveHalfInCommon(shorter, longer []uint64) bool {
	if len(shorter) > len(longer) {
		shorter, longer = longer, shorter
	}
	missingCount, index := 0, 0
	for _, hash := range shorter {
		for index < len(longer) && longer[index] < hash {
			index++
		}
		if index == len(longer) || longer[index] != hash {
			missingCount++
		}
		if 2*missingCount > len(shorter) {
			return false
		}
	}
	return len(shorter) > 0
}
