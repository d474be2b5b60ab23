package sheet

import (
	"context"
	"time"
)

const clockCheckInterval = 30 * time.Second

// noteSentDay lets RunClockChecks watch day, if that is the date of its clock.
func (s *Service) noteSentDay(day string) {
	if day == s.getTime().Format(time.DateOnly) {
		s.sentDay.Store(&day)
	}
}

// RunClockChecks sums the day for which the node has sent a sheet, once another node has begun the next one too early,
// so that the question is stored even if no person sums before midnight. It returns when ctx ends.
func (s *Service) RunClockChecks(ctx context.Context) {
	for wasEarly := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(clockCheckInterval):
		}
		day := s.sentDay.Load()
		isEarly := day != nil && s.hasEarlySuccessor(ctx, *day)
		if isEarly && wasEarly { // a day begins before its first sheet is saved
			if _, failures, err := s.Sum(ctx, *day, ""); err == nil && len(failures) == 0 {
				s.sentDay.CompareAndSwap(day, nil)
			}
		}
		wasEarly = isEarly
	}
}

// hasEarlySuccessor reports whether the node's clock shows day, and the mesh's latest day is the next one.
func (s *Service) hasEarlySuccessor(ctx context.Context, day string) bool {
	if day != s.getTime().Add(maxClockSkew).Format(time.DateOnly) {
		return false
	}
	entries, _ := s.refreshLog(ctx, &s.days) // the next check reads it again
	days := listDays(entries)
	return len(days) > 0 && countDays(day, days[len(days)-1]) == 1
}
