package sheet

import (
	"context"
	"errors"
	"fmt"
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
)

// dayLog is a node's copy of the end of the day log, a sequence of records whose
// last one is the mesh's current day. Devices without internet often have wrong
// clocks, and a sheet in the batch of a wrong day would be missing from the sum unnoticed.
type dayLog struct {
	mutex    sync.Mutex
	length   int
	lastDay  string
	readTime time.Time
}

func (l *dayLog) getEnd() (length int, lastDay string, isFresh bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.length, l.lastDay, time.Since(l.readTime) < dayLogLifetime
}

func (l *dayLog) setEnd(length int, lastDay string, isLast bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if length >= l.length {
		l.length, l.lastDay = length, lastDay
		if isLast {
			l.readTime = time.Now()
		}
	}
}

func formatDayRecordID(index int) string { return indexPrefix + "day/" + strconv.Itoa(index) }

// readDayLog returns the length of the log and its last day.
func (s *Service) readDayLog(ctx context.Context) (int, string, error) {
	length, lastDay, isFresh := s.days.getEnd()
	for !isFresh {
		next, err := s.readRecord(ctx, formatDayRecordID(length))
		s.days.setEnd(length, lastDay, err == nil && next == nil)
		if next == nil {
			return length, lastDay, err
		}
		length, lastDay = length+1, next.ID
	}
	return length, lastDay, nil
}

// countDays returns the days from one valid date to another.
func countDays(from, to string) int {
	fromTime, _ := time.Parse(time.DateOnly, from)
	toTime, _ := time.Parse(time.DateOnly, to)
	return int((toTime.Unix() - fromTime.Unix()) / (24 * 60 * 60))
}

// chooseToday trusts a clock that shows the mesh's day or the next. One that is
// a day behind is in another time zone, or slow, and follows the mesh.
func (s *Service) chooseToday(meshDay string) client.Today {
	clockDay := s.getClockDay()
	switch {
	case meshDay == "" || countDays(meshDay, clockDay) == 1:
		return client.Today{Day: clockDay}
	case meshDay == clockDay || countDays(meshDay, clockDay) == -1:
		return client.Today{Day: meshDay}
	}
	return client.Today{Day: clockDay, Doubt: fmt.Sprintf("the node's clock says %s, but the mesh's latest day is %s", clockDay, meshDay)}
}

// GetToday returns the day of a sheet that names none.
func (s *Service) GetToday(ctx context.Context) (client.Today, error) {
	_, meshDay, err := s.readDayLog(ctx)
	return s.chooseToday(meshDay), err
}

// GuessToday is GetToday from what the node last knew of the mesh.
func (s *Service) GuessToday() client.Today {
	_, meshDay, _ := s.days.getEnd()
	return s.chooseToday(meshDay)
}

// openToday is GetToday, and makes that day the mesh's. A sender who names the clock's day ends any doubt about it.
func (s *Service) openToday(ctx context.Context, namedDay string) (client.Today, error) {
	for {
		length, meshDay, err := s.readDayLog(ctx)
		today := s.chooseToday(meshDay)
		isTrusted := namedDay == today.Day || namedDay == "" && today.Doubt == ""
		if err != nil || today.Day == meshDay || !isTrusted {
			return today, err
		}
		appended, err := s.writeRecord(ctx, formatDayRecordID(length), record{ID: today.Day})
		if err != nil {
			return today, err
		}
		s.days.setEnd(length+1, appended.ID, true)
	}
}

// chooseDay sets the day of a sheet that names none, or returns why its sender must.
func (r *sending) chooseDay(ctx context.Context, queuedDay string) (doubt string, err error) {
	today, err := r.openToday(ctx, r.Day)
	// The end of the log is one job, whose blocked shard must not stop every sheet of the mesh.
	if unavailable, isUnavailable := errors.AsType[*UnavailableError](err); isUnavailable && unavailable.Answer.Cause == model.CauseShardBlocked {
		err = nil
		if length, _, _ := r.days.getEnd(); length == 0 {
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
