package sheet

import (
	"hash/maphash"
	"maps"
	"regexp"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// Similarity only raises questions. No total depends on it.

// maxComparedNameSize bounds the site names whose variants are built, which takes quadratic time.
const maxComparedNameSize = 200

// wildcard is a symbol, which [supply.FoldSite] keeps.
const wildcard = "\u2217"

var (
	hashSeed    = maphash.MakeSeed()
	copyPattern = regexp.MustCompile(`(?:\.(?:csv|tsv|txt|xlsx)|\s*\(\d+\)|[/ _.-]+(?:copy|corrected|correction|fixed|final|new|rev[a-z]{0,6}|v)[ _.-]*\d*|[\s/]+)+$`)
	// wordPattern skips what enumerates sites, as in "Camp 7", "Camp B" and "Zone III".
	wordPattern = regexp.MustCompile(`[\pL\pM]{4,}`)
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
		v.profile = &profile{foldFileName(cleanName(v.sent.Name)), make([]uint64, 0, len(v.rows))}
		for _, row := range v.rows {
			if row.quantity != 0 {
				key := r.records.keys[row.nameIndex]
				key.Site = r.records.siteKeys[row.nameIndex]
				v.profile.totalHashes = append(v.profile.totalHashes, maphash.Comparable(hashSeed, supply.Total{Name: key, Quantity: row.quantity}))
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

// listMisspellings returns the keys of name with one letter dropped, swapped with the next, or replaced by a wildcard.
func listMisspellings(name string) (keys []string) {
	if len(name) > maxComparedNameSize {
		return nil
	}
	for _, span := range wordPattern.FindAllStringIndex(name, -1) {
		word := []rune(name[span[0]:span[1]])
		for index, letter := range word {
			rest := word[index+1:]
			endings := []string{string(rest), wildcard + string(rest)}
			if len(rest) > 0 {
				endings = append(endings, string(rest[0])+string(letter)+string(rest[1:]))
			}
			for _, ending := range endings {
				keys = append(keys, supply.FoldSite(name[:span[0]]+string(word[:index])+ending+name[span[1]:]))
			}
		}
	}
	return keys
}

// findSimilarSites maps the key of each site to the keys of those that are one edit away. names maps keys to spellings.
func findSimilarSites(names map[string]string) map[string][]string {
	similar, sitesByWildcard := map[string][]string{}, map[string][]string{}
	for _, site := range slices.Sorted(maps.Keys(names)) {
		for _, key := range listMisspellings(names[site]) {
			others := sitesByWildcard[key]
			if strings.Contains(key, wildcard) {
				sitesByWildcard[key] = append(others, site)
			} else if names[key] != "" && key != site {
				others = []string{key}
			}
			for _, other := range others {
				similar[site], similar[other] = append(similar[site], other), append(similar[other], site)
			}
		}
	}
	return similar
}
