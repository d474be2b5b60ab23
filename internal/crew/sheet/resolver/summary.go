package resolver

import (
	"maps"
	"slices"

	"cepheid.example/ceres/client"
)

// evidenceKeySize is in hexadecimal digits. A collision only causes a question.
const evidenceKeySize = 14

// Summary is all that the sums of other days need of one day. It is stored in the mesh, so its JSON names never change.
type Summary struct {
	Day      string        `json:"day"`
	Sites    []SiteSummary `json:"sites"`
	Evidence []Evidence    `json:"evidence"`
}

// SiteSummary is a site that has a sheet.
type SiteSummary struct {
	Name          string `json:"name"`
	HasStockCount bool   `json:"stock,omitempty"`
}

// Evidence is what shows that another day has the same file or waybill.
type Evidence struct {
	ID         string   `json:"id"`
	Order      int64    `json:"order"`
	Keys       []string `json:"keys"`
	TotalsKey  string   `json:"totals,omitempty"`
	IsReceived bool     `json:"received,omitempty"`
	// LogDigest lets the next sheet of a running log find this one.
	LogDigest uint32 `json:"log,omitempty"`
	// RowDigests is a sample of a delivery's rows.
	RowDigests []uint32 `json:"rows,omitempty"`
	// LeftDays holds the days in which an assigned sheet has been, and no longer counts.
	LeftDays []string `json:"left_days,omitempty"`
	// LacksFingerprint means that only equal totals can show that a sent file repeats it.
	LacksFingerprint bool `json:"own_id,omitempty"`

	day string
}

func shortenKey(key string) string { return HashKey(key)[:evidenceKeySize] }

// isEvidence includes a withdrawn sheet that has left its day, where a late copy would otherwise count.
func (s *sheet) isEvidence() bool {
	return IsDay(s.day) && s.State == client.SheetCounted && (!s.isWithdrawn || s.files[0].assignment != nil && !s.files[0].sent.IsConverted)
}

func (s *sheet) makeEvidence() Evidence {
	first := s.files[0]
	evidence := Evidence{ID: s.ID, Order: first.order, IsReceived: s.isDelivery || first.isReceived(), LacksFingerprint: true, day: s.day}
	evidence.LeftDays = slices.DeleteFunc(slices.Clone(first.allDays), func(day string) bool { return day == s.day && !s.isWithdrawn })
	if first.order == ownIDOrder {
		evidence.Order = first.originTime.UnixMicro()
	}
	for _, f := range s.files {
		evidence.Keys = append(evidence.Keys, shortenKey(f.ContentKey+s.getLogDay()))
		if f.sent.Fingerprint != "" {
			evidence.Keys, evidence.LacksFingerprint = append(evidence.Keys, shortenKey(f.sent.Fingerprint+s.getLogDay())), false
		}
	}
	if len(s.rows) > 0 {
		evidence.TotalsKey, evidence.LogDigest = shortenKey(s.OutputDigest+"/totals"), s.computeLogDigest()
	}
	if evidence.IsReceived && len(s.Sites) > 0 {
		evidence.RowDigests = s.sampleRows()
		for _, reference := range s.Report.References { // a waybill's number is unique only for its site
			evidence.Keys = append(evidence.Keys, shortenKey(s.Sites[0]+"\x00"+reference))
		}
	}
	slices.Sort(evidence.Keys)
	evidence.Keys = slices.Compact(evidence.Keys)
	return evidence
}

func (r *Resolution) addEvidence() {
	r.evidence, r.rowEvidence = map[string][]Evidence{}, map[uint32][]*Evidence{}
	add := func(evidence Evidence) {
		if evidence.IsReceived {
			r.evidence[receivedKeyPrefix+evidence.day] = []Evidence{evidence}
		}
		if key := formatLogKey(evidence.LogDigest); evidence.LogDigest != 0 {
			r.evidence[key] = append(r.evidence[key], evidence)
		}
		for _, digest := range evidence.RowDigests {
			r.rowEvidence[digest] = append(r.rowEvidence[digest], &evidence)
		}
		for _, key := range append(slices.Clip(evidence.Keys), evidence.TotalsKey) {
			if key != "" {
				r.evidence[key] = append(r.evidence[key], evidence)
			}
		}
	}
	for _, s := range r.sheets {
		if s.isEvidence() {
			add(s.makeEvidence())
		}
	}
	for _, day := range slices.Sorted(maps.Keys(r.records.summaries)) {
		for _, evidence := range r.records.summaries[day].Evidence {
			evidence.day = day
			add(evidence)
		}
	}
}

// findRepetition returns the first sheet of another day that had the file or a reference of s before it, or nil.
func (r *Resolution) findRepetition(s *sheet) (first *Evidence, hasOnlySameTotals bool) {
	if !IsDay(s.day) || s.State != client.SheetCounted {
		return nil, false
	}
	own := s.makeEvidence()
	isEarlier := func(left, right *Evidence) bool {
		// A copy that stays behind is asked about, whatever the clocks say.
		if hasLeft := slices.Contains(left.LeftDays, right.day); hasLeft != slices.Contains(right.LeftDays, left.day) {
			return hasLeft
		}
		return left.Order < right.Order || left.Order == right.Order && left.day < right.day
	}
	for _, key := range append(own.Keys, own.TotalsKey) {
		for _, other := range r.evidence[key] {
			isEvidence := !own.LacksFingerprint || !other.LacksFingerprint
			if key == own.TotalsKey {
				isEvidence = own.LacksFingerprint != other.LacksFingerprint && first == nil
			}
			isElsewhere := other.day != s.day || other.ID != s.ID && slices.Contains(other.LeftDays, s.day)
			if isEvidence && isElsewhere && isEarlier(&other, &own) && (first == nil || isEarlier(&other, first)) {
				first, hasOnlySameTotals = &other, key == own.TotalsKey
			}
		}
	}
	return first, hasOnlySameTotals
}

// Summarize returns nil unless all that concerns other days is known: no sheet
// under the day's prefix is pending or lacks a day, and no event is unreadable.
func (r *Resolution) Summarize(day string) *Summary {
	summary := &Summary{Day: day}
	for _, s := range r.sheets {
		isOpen := s.State == client.SheetPending && !s.isWithdrawn && !s.isReplaced || s.lacksDay(day)
		if isOpen && (s.day == day || GetDay(s.ID) == day) || len(r.records.pendingIDs) > 0 {
			return nil
		}
		if s.day == day && s.isEvidence() {
			evidence := s.makeEvidence()
			evidence.day = ""
			summary.Evidence = append(summary.Evidence, evidence)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(r.daySites[day])) {
		summary.Sites = append(summary.Sites, r.daySites[day][site])
	}
	return summary
}
