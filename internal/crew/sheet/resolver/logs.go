package resolver

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

const (
	// receivedKeyPrefix and a day form the key of one delivery of that day.
	receivedKeyPrefix = "received/"
	// maxSampledRows bounds what a summary keeps of a delivery.
	maxSampledRows = 8
)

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

// findEarlierLog returns a delivery before the day of s whose computeLogDigest is digest, or nil.
func (r *Resolution) findEarlierLog(s *sheet, digest uint32) *Evidence {
	candidates := r.evidence[formatLogKey(digest)]
	if index := slices.IndexFunc(candidates, func(other Evidence) bool { return other.day < s.day }); index >= 0 {
		return &candidates[index]
	}
	return nil
}

// isUndatedDelivery reports whether nothing but its rows can show that s repeats another day's delivery.
func (s *sheet) isUndatedDelivery() bool {
	return (s.isDelivery || s.files[0].isReceived()) && s.Report.FirstDate == "" && s.Report.EarlierDigest == 0 && len(s.Report.References) == 0
}

func (s *sheet) listTotalDigests() (digests []uint32) {
	for _, total := range s.rows {
		if digest := supply.ComputeDigest(total.key, total.quantity).Shorten(); digest != 0 {
			digests = append(digests, digest)
		}
	}
	slices.Sort(digests)
	return digests
}

// sampleRows returns the smallest digests, which a longer log with these rows has among its own smallest.
func (s *sheet) sampleRows() []uint32 {
	digests := s.Report.RowDigests
	if digests == nil {
		digests = s.listTotalDigests()
	}
	return slices.Clone(digests[:min(len(digests), maxSampledRows)])
}

// findRepeatedDelivery returns one of an earlier day that an undated delivery may contain, or nil. That is so if it has all
// totals of that one at its start or end, or half of its rows, or any of them under the same file name on the next day.
func (r *Resolution) findRepeatedDelivery(s *sheet) (found *Evidence) {
	for _, digest := range append([]uint32{s.computeLogDigest()}, s.Report.PartialDigests...) {
		if other := r.findEarlierLog(s, digest); other != nil {
			return other
		}
	}
	sharedCounts, previousStem := map[*Evidence]int{}, FormatDayPrefix(AddDays(s.day, -1))+CleanName(s.files[0].sent.Name)+"@"
	for _, digest := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Report.RowDigests, s.listTotalDigests())))) {
		for _, other := range r.rowEvidence[digest] {
			sharedCounts[other]++
			isRepeated := 2*sharedCounts[other] >= len(other.RowDigests) || strings.HasPrefix(other.ID, previousStem)
			if isRepeated && other.day < s.day && (found == nil || cmp.Or(cmp.Compare(other.day, found.day), cmp.Compare(other.ID, found.ID)) > 0) {
				found = other
			}
		}
	}
	return found
}

// findLogQuestion asks about an undated delivery that may be a running log, or a file that was changed and sent again.
func (r *Resolution) findLogQuestion(s *sheet) *question {
	isAnswered := func(origin *sheet) bool { return r.hasAnswer(origin, string(client.QuestionOtherDay), nil) }
	if !IsDay(s.day) || !s.isUndatedDelivery() || slices.ContainsFunc(s.origins, isAnswered) {
		return nil
	}
	if other := r.findRepeatedDelivery(s); other != nil {
		return makeQuestion(client.QuestionOtherDay, "it repeats the deliveries of "+other.ID+
			", or some of them, so it may be a running log; give its rows dates or waybill numbers, or send only the new ones")
	}
	return nil
}

// checkLog compares dated deliveries with those of earlier days, and returns the reason for a question, or "".
// The rows that a running log leaves out must be those of its last sheet.
func (r *Resolution) checkLog(s *sheet) string {
	if digest := s.Report.EarlierDigest; digest != 0 && r.findEarlierLog(s, digest.Shorten()) == nil {
		return "it is a running log whose rows of earlier days are not those that were sent, so some may be in no sum; " +
			"send it for each of those days too, or confirm it"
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
