package resolver

import (
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/crew/supply"
)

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
// The rows that a dated log leaves out must be those of its last sheet. An undated one must not start with an earlier sheet.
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
	for _, digest := range s.Report.PrefixDigests {
		if other := findEarlier(digest); other != nil {
			return "its first rows are the deliveries of " + other.ID + ", so it may be a running log; give its rows dates, or send only the new ones"
		}
	}
	return ""
}
