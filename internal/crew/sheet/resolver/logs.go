package resolver

import (
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// receivedKeyPrefix and a day form the key of one delivery of that day.
const receivedKeyPrefix = "received/"

// getLogDay returns the day whose rows a running log counts, if it has left out earlier ones.
// The same file for another day counts other rows, and so is no repetition.
func (s *sheet) getLogDay() string {
	if s.Report.EarlierDigest == 0 {
		return ""
	}
	return s.Report.Day
}

// computeLogDigest covers the totals of a delivery, and the rows of earlier days that it has left out. It is 0 for a stock count.
func (s *sheet) computeLogDigest() uint32 {
	if !s.isDelivery && !s.files[0].isReceived() {
		return 0
	}
	digest := s.Report.EarlierDigest
	for _, total := range s.rows {
		digest += supply.ComputeDigest(total.key, total.quantity)
	}
	return digest.Shorten()
}

func formatLogKey(digest uint32) string { return "log/" + strconv.FormatUint(uint64(digest), 16) }

// checkLog compares a running log with the deliveries of earlier days, and returns the reason for a question, or "".
// The rows that a dated log leaves out must be those of its last sheet. An undated one must not start or end with an earlier sheet.
func (r *Resolution) checkLog(s *sheet) string {
	findEarlier := func(digest uint32) *Evidence {
		candidates := r.evidence[formatLogKey(digest)]
		if index := slices.IndexFunc(candidates, func(other Evidence) bool { return other.day < s.day }); index >= 0 {
			return &candidates[index]
		}
		return nil
	}
	if digest := s.Report.EarlierDigest; digest != 0 && findEarlier(digest.Shorten()) == nil {
		return "it is a running log whose rows of earlier days are not those that were sent, so some may be in no sum; " +
			"send it for each of those days too, or confirm it"
	}
	for _, digest := range s.Report.PartialDigests {
		if other := findEarlier(digest); other != nil {
			return "it repeats the deliveries of " + other.ID + ", so it may be a running log; give its rows dates, or send only the new ones"
		}
	}
	if days := r.listOverlappingDays(s); len(days) > 0 {
		return "its rows are dated " + s.Report.FirstDate + " to " + s.Report.LastDate + ", and the sum of " + strings.Join(days, ", ") +
			" may have some of them already; send only the other rows, or confirm it"
	}
	return ""
}

// listOverlappingDays returns the other days in the date range of a delivery that have a delivery, and a sheet of one of its sites.
// [supply.Report.CheckDay] already asks about a sheet that was read for another day.
func (r *Resolution) listOverlappingDays(s *sheet) (days []string) {
	if s.Report.Day != s.day || s.Report.FirstDate == "" || !s.isDelivery && !s.files[0].isReceived() {
		return nil
	}
	for day, sites := range r.daySites {
		isCovered := day != s.day && s.Report.FirstDate <= day && day <= s.Report.LastDate
		if isCovered && len(r.evidence[receivedKeyPrefix+day]) > 0 &&
			slices.ContainsFunc(s.Sites, func(site string) bool { return sites[site].Name != "" }) {
			days = append(days, day)
		}
	}
	slices.Sort(days)
	return days
}
