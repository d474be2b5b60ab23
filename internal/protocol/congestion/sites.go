package congestion

import "cepheid.example/ceres/internal/protocol/wire"

// minSiteReportCount is the number of reports on which one decision about sites rests.
const minSiteReportCount = 32

func (m *Monitor) hasNearMember() bool {
	minimum := m.env.RoundTrip.GetMinimum()
	return minimum != 0 && minimum < 2*m.env.Tuning.MinSlowRoundTrip
}

// siteSample counts reports across periods, which in a quiet mesh have too few.
type siteSample struct{ reportCount, nearCount int }

func (s *siteSample) addReport(report *wire.CongestionReport) {
	if report.ReplyCount == 0 {
		return
	}
	s.reportCount++
	if report.HasNearMember {
		s.nearCount++
	}
}

// decideHasSites returns true from an eighth of the reports with a near member on, and false again below a thirty-second.
func (s *siteSample) decideHasSites(hadSites bool) bool {
	if s.reportCount < minSiteReportCount {
		return hadSites
	}
	hasSites := 8*s.nearCount >= s.reportCount || hadSites && 32*s.nearCount >= s.reportCount
	*s = siteSample{}
	return hasSites
}
