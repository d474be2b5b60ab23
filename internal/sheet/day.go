package sheet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
)

const (
	// dayLogLifetime is how long a node trusts its copy of the day log.
	dayLogLifetime = time.Second
	// maxQueuedDays bounds the age of a queued sheet's day. An older one came from a clock that has since been set.
	maxQueuedDays = 14
	// maxClockSkew is how long before its own midnight a node follows another into the next day.
	maxClockSkew = 15 * time.Minute
)

// dayLog is a node's copy of the day log, a sequence of records whose
// last one is the mesh's current day. Devices without internet often have wrong
// clocks, and a sheet in the batch of a wrong day would be missing from the sum unnoticed.
type dayLog struct {
	mutex    sync.Mutex
	days     []string
	readTime time.Time
}

func (l *dayLog) getDays() (days []string, isFresh bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.days), time.Since(l.readTime) < dayLogLifetime
}

func (l *dayLog) setDays(days []string, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(days) >= len(l.days) {
		l.days = slices.Clone(days)
		if isComplete {
			l.readTime = time.Now()
		}
	}
}

func formatDayRecordID(index int) string { return indexPrefix + "day/" + strconv.Itoa(index) }

// readDayLog returns the days that it knows of even if it fails.
func (s *Service) readDayLog(ctx context.Context) ([]string, error) {
	days, isFresh := s.days.getDays()
	for !isFresh {
		next, err := s.readRecord(ctx, formatDayRecordID(len(days)))
		if next == nil {
			s.days.setDays(days, err == nil)
			return days, err
		}
		days = append(days, next.ID)
	}
	return days, nil
}

func isShardBlocked(err error) bool {
	unavailable, isUnavailable := errors.AsType[*UnavailableError](err)
	return isUnavailable && unavailable.Answer.Cause == model.CauseShardBlocked
}

// countDays returns the days from one valid date to another.
func countDays(from, to string) int {
	fromTime, _ := time.Parse(time.DateOnly, from)
	toTime, _ := time.Parse(time.DateOnly, to)
	return int((toTime.Unix() - fromTime.Unix()) / (24 * 60 * 60))
}

// chooseToday trusts a clock that shows the mesh's day, or the next unless a sender has gone back from that.
func (s *Service) chooseToday(days []string) client.Today {
	now := s.getTime()
	clockDay := now.Format(time.DateOnly)
	if len(days) == 0 {
		return client.Today{Day: clockDay}
	}
	meshDay := days[len(days)-1]
	switch {
	case meshDay == clockDay || meshDay == now.Add(maxClockSkew).Format(time.DateOnly):
		return client.Today{Day: meshDay}
	case countDays(meshDay, clockDay) == 1 && !slices.Contains(days, clockDay):
		return client.Today{Day: clockDay}
	}
	return client.Today{Day: clockDay, Doubt: fmt.Sprintf("the node's clock says %s, but the mesh's latest day is %s", clockDay, meshDay)}
}

// findEarlyDays returns the days that a clock may have begun too early, as far as they concern the sum of day:
// one from which a sender went back, and tomorrow.
func (s *Service) findEarlyDays(ctx context.Context, day string) (earlyDays []string, err error) {
	days, err := s.readDayLog(ctx)
	if isShardBlocked(err) {
		err = nil // the listing reports that shard
	}
	clockDay := s.getTime().Add(maxClockSkew).Format(time.DateOnly)
	for index, begun := range days {
		isTomorrow := day == clockDay && countDays(day, begun) == 1
		if isTomorrow || isReverted(days, index) && (day == begun || day == days[index+1]) {
			earlyDays = append(earlyDays, begun)
		}
	}
	return earlyDays, err
}

func isReverted(days []string, index int) bool {
	return index+1 < len(days) && days[index+1] < days[index]
}

// submitSheet saves a new sheet. If a sender has gone back from its day, it
// first marks the sheet as later than that, which those of the fast clock are not.
func (r *sending) submitSheet(ctx context.Context, id string, wait time.Duration) (*job, error) {
	days, _ := r.days.getDays()
	for index, day := range days {
		if day == GetDay(id) && isReverted(days, index) {
			_, err := r.writeRecord(ctx, id+datedSuffix, record{})
			if err != nil {
				return nil, err
			}
			break
		}
	}
	saved, _, err := r.submitJob(ctx, id, r.tally, r.Content, wait)
	return saved, err
}

// GetToday returns the day of a sheet that names none.
func (s *Service) GetToday(ctx context.Context) (client.Today, error) {
	days, err := s.readDayLog(ctx)
	return s.chooseToday(days), err
}

// GuessToday is GetToday from what the node last knew of the mesh.
func (s *Service) GuessToday() client.Today {
	days, _ := s.days.getDays()
	return s.chooseToday(days)
}

// openToday is GetToday, and makes that day the mesh's. A sender who names the clock's day ends any doubt about it.
func (s *Service) openToday(ctx context.Context, namedDay string) (client.Today, error) {
	for {
		days, err := s.readDayLog(ctx)
		today := s.chooseToday(days)
		isTrusted := namedDay == today.Day || namedDay == "" && today.Doubt == ""
		if err != nil || len(days) > 0 && today.Day == days[len(days)-1] || !isTrusted {
			return today, err
		}
		appended, err := s.writeRecord(ctx, formatDayRecordID(len(days)), record{ID: today.Day})
		if err != nil {
			return today, err
		}
		s.days.setDays(append(days, appended.ID), true)
	}
}

// chooseDay sets the day of a sheet that names none, or returns why its sender must.
func (r *sending) chooseDay(ctx context.Context, queuedDay string) (doubt string, err error) {
	today, err := r.openToday(ctx, r.Day)
	// The end of the log is one job, whose blocked shard must not stop every sheet of the mesh.
	if isShardBlocked(err) {
		err = nil
		if days, _ := r.days.getDays(); len(days) == 0 {
			today.Doubt = "the mesh's latest day is in a blocked shard, so the node's clock cannot be checked"
		}
	}
	if err != nil || r.Day != "" {
		return "", err
	}
	r.Day = today.Day
	if today.Doubt != "" || queuedDay == "" {
		return today.Doubt, nil
	}
	r.Day = queuedDay
	if age := countDays(queuedDay, today.Day); age < 0 || age > maxQueuedDays {
		return fmt.Sprintf("it was queued when the node's clock said %s, but today is %s", queuedDay, today.Day), nil
	}
	return "", nil
}

// askForDay saves nothing. A sheet that the mesh has already needs no day.
func (r *sending) askForDay(ctx context.Context, doubt string) (client.Sheet, error) {
	first, err := r.readRecord(ctx, formatIndexID("content", r.fingerprint, ""))
	switch {
	case err != nil:
		return client.Sheet{}, err
	case first != nil && !r.CountsAgain:
		return r.saveOriginal(ctx, first.ID, false)
	}
	return makeUndecided(r.derivedID, &record{Question: client.QuestionUnknownDay, Reason: doubt}), nil
}
