package sheet

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/protocol/model"
)

// Devices without internet often have wrong clocks. So a node dates a sheet by its own clock only while
// most members have the same date. The mesh stores no current day, and so no device can set one for the others.

const (
	// maxQueuedDays bounds the age of a queued sheet's day. An older one came from a clock that has since been set.
	maxQueuedDays = 14
	// maxClockSkew is how far from midnight a device also agrees with the date on the other side.
	maxClockSkew = 15 * time.Minute
	// clockCheckLifetime is how long the members' agreement holds. In a small mesh it also ends with the view.
	clockCheckLifetime = 10 * time.Minute
)

// The queries of the members. A device objects to "date FIRST LAST" if its date is outside of that range.
const (
	dateQuery   = "date "
	unsentQuery = "unsent"
)

func formatDate(moment time.Time) string { return moment.Format(time.DateOnly) }

// computeRemainingTime returns the time from now until the end of its date.
func computeRemainingTime(now time.Time) time.Duration {
	return time.Date(now.Year(), now.Month(), now.Day(), 23, 59, 59, 0, now.Location()).Add(time.Second).Sub(now)
}

// objectsTo answers the query of a member, on the event loop unless the device is attached.
func (s *Service) objectsTo(query string) bool {
	if !s.sender.isMeshInUse.Swap(true) {
		s.Wake()
	}
	dates, isAboutDate := strings.CutPrefix(query, dateQuery)
	if !isAboutDate {
		s.sender.wasQueried.Store(true) // Run reads it within idleInterval
		return s.config.HasUnsentSheets() || !s.mayAnswerSum()
	}
	first, last, _ := strings.Cut(dates, " ")
	now := s.getTimeInKnownZone()
	return formatDate(now.Add(maxClockSkew)) < first || formatDate(now.Add(-maxClockSkew)) > last
}

// clockCheck is the latest agreement of the members with this node's date.
type clockCheck struct {
	mutex sync.Mutex // held during a query, so that a batch makes one
	day   string
	epoch model.Epoch
	time  time.Time
}

// isMeshDateWithin reports whether more than half of the members that answer have a date from first to last.
func (s *Service) isMeshDateWithin(ctx context.Context, first, last string) (bool, error) {
	result, err := s.device.QueryMembers(ctx, model.Query{Text: dateQuery + first + " " + last, EndsAtMajority: true})
	if err == nil && 2*len(result.Objections) <= s.device.GetStatus().MemberCount {
		err = &UnavailableError{Answer: model.Answer{Cause: model.CauseTimeout}}
	}
	return 2*result.CountAgreements() > len(result.Objections), err
}

// GetToday returns the day of a sheet that names none. While the node is cut off, that is GuessToday.
func (s *Service) GetToday(ctx context.Context) (client.Today, error) {
	if !s.device.GetStatus().HasMajority {
		return s.GuessToday(), nil
	}
	s.clock.mutex.Lock()
	defer s.clock.mutex.Unlock()
	now, view := s.getTime(), s.device.GetView()
	today := client.Today{Day: formatDate(now), RemainingMillis: computeRemainingTime(now).Milliseconds()}
	// Round strips the monotonic reading, which stops during a suspension and ignores a clock that is set.
	age := now.Round(0).Sub(s.clock.time)
	if s.clock.day == today.Day && age >= 0 && age < clockCheckLifetime && (s.clock.epoch == view.Epoch || len(view.Members) > maxSmallMeshSize) {
		return today, nil
	}
	agrees, err := s.isMeshDateWithin(ctx, today.Day, today.Day)
	if err != nil {
		return s.GuessToday(), err
	}
	if s.clock.day = ""; agrees {
		s.clock.day, s.clock.epoch, s.clock.time = today.Day, view.Epoch, now.Round(0)
	} else {
		today.Doubt = fmt.Sprintf("the node's clock says %s, but most devices of the mesh have another date", today.Day)
	}
	_ = s.sender.update(func(state *storedSender) { // the node remembers it until it stops
		if state.ClockDoubt = today.Doubt; agrees {
			state.AgreedDay = today.Day
		}
	})
	return today, nil
}

// GuessToday returns the node's date, which is in doubt if the members disagreed when they were last asked, or if it has gone back since.
func (s *Service) GuessToday() client.Today {
	now, state := s.getTime(), s.sender.get()
	today := client.Today{Day: formatDate(now), Doubt: state.ClockDoubt, RemainingMillis: computeRemainingTime(now).Milliseconds()}
	if today.Day < state.AgreedDay {
		today.Doubt = fmt.Sprintf("the node's clock says %s, but the mesh had begun %s", today.Day, state.AgreedDay)
	}
	return today
}

func isNextTo(day, other string) bool {
	return day >= resolver.AddDays(other, -1) && day <= resolver.AddDays(other, 1)
}

// chooseDay returns the day of a new sheet. A named one must be confirmed, or next to the mesh's date.
func (s *Service) chooseDay(ctx context.Context, submission *client.SheetSubmission) (client.Today, error) {
	named := client.Today{Day: submission.Day}
	if named.Day != "" && submission.ConfirmsDay {
		return named, nil
	}
	today, err := s.GetToday(ctx)
	if err != nil || named.Day == "" {
		return keepFirstDay(today, submission.SubmittedOn), err
	}
	isNear := isNextTo(named.Day, today.Day)
	if today.Doubt != "" && s.device.GetStatus().HasMajority {
		isNear, err = s.isMeshDateWithin(ctx, resolver.AddDays(named.Day, -1), resolver.AddDays(named.Day, 1))
	}
	if !isNear {
		named.Doubt = fmt.Sprintf("the day is given as %s, which is not yesterday, today or tomorrow", named.Day)
	}
	return named, err
}

// keepFirstDay returns today for a sheet that was queued or first attempted on firstDay, which may be empty.
func keepFirstDay(today client.Today, firstDay string) client.Today {
	if firstDay == "" {
		return today
	}
	if today.Doubt == "" && (firstDay > today.Day || firstDay < resolver.AddDays(today.Day, -maxQueuedDays)) {
		today.Doubt = fmt.Sprintf("it was queued when the node's clock said %s, but today is %s", firstDay, today.Day)
	}
	today.Day = firstDay
	return today
}

// checkQueueTime returns a doubt if the clock has been set since the draft was queued, and by its present setting that was on another date.
func (s *Service) checkQueueTime(draft *Draft) string {
	elapsed, isKnown := s.config.ReadUptime().Subtract(draft.Uptime)
	queued := draft.Event.Time
	actual := s.getTimeInKnownZone().Add(-elapsed).In(queued.Location())
	if !isKnown || actual.Sub(queued).Abs() <= maxClockSkew || formatDate(actual) == formatDate(queued) {
		return ""
	}
	return fmt.Sprintf("it was queued when the node's clock said %s, but that has since been set, and it was %s", formatDate(queued), formatDate(actual))
}
