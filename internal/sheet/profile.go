package sheet

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/supply"
)

// maxNamedSites bounds the sites in a message.
const maxNamedSites = 3

// profile is what two sheets are compared by, to tell whether one may be an edit of the other.
type profile struct {
	sites []string // folded, sorted and distinct
	// rowsDigest covers the items and quantities without their sites, so it survives the correction of a site's name.
	rowsDigest string
}

func makeProfile(totals []supply.Total) profile {
	var sites, rows []string
	for _, total := range totals {
		key := total.Fold()
		if len(sites) == 0 || sites[len(sites)-1] != key.Site {
			sites = append(sites, strings.Clone(key.Site))
		}
		rows = append(rows, key.Item+"\x00"+key.Unit+"\x00"+total.Quantity.String())
	}
	slices.Sort(sites)
	slices.Sort(rows)
	digest := sha256.Sum256([]byte(strings.Join(rows, "\n")))
	return profile{sites: slices.Compact(sites), rowsDigest: hex.EncodeToString(digest[:8])}
}

// listKeys returns keys of which two profiles share one if one sheet may be an edit of the other.
func (p profile) listKeys(maxSiteCount int) []string {
	return append(slices.Clone(p.sites[:min(len(p.sites), maxSiteCount)]), "\x00"+p.rowsDigest)
}

func (p profile) resembles(other profile) bool {
	return p.rowsDigest == other.rowsDigest || slices.ContainsFunc(p.sites, func(site string) bool {
		_, isShared := slices.BinarySearch(other.sites, site)
		return isShared
	})
}

// describeSiteChange returns how the sites of a correction differ from those of job otherID, or "" if they do not.
func describeSiteChange(correction, other profile, otherID string) string {
	if slices.Equal(correction.sites, other.sites) {
		return ""
	}
	return fmt.Sprintf("it covers other sites than %s, which it would replace: it adds %s and drops %s",
		otherID, describeDifference(correction.sites, other.sites), describeDifference(other.sites, correction.sites))
}

func describeDifference(sites, excluded []string) string {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site string) bool {
		_, isExcluded := slices.BinarySearch(excluded, site)
		return isExcluded
	})
	switch {
	case len(sites) == 0:
		return "none"
	case len(sites) > maxNamedSites:
		return fmt.Sprintf("%s and %d more", strings.Join(sites[:maxNamedSites], ", "), len(sites)-maxNamedSites)
	}
	return strings.Join(sites, ", ")
}
