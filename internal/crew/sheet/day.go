package sheet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxQueuedDays bounds the age of a queued sheet's day. An older one came from a clock that has since been set.
	maxQueuedDays = 14
	// maxClockSkew is how long before its own midnight a node follows another into the next day.
	maxClockSkew = 15 * time.Minute
)

func isDay(text string) bool {
	_, err := time.Parse(time.DateOnly, text)
	return err == nil
}

// listDays returns the days of the day log. The last one is the mesh's current
// day, which checks the clocks: devices without internet often have wrong ones.
func listDays(entries []*record) (days []string) {
	for _, entry := range entries {
		if isDay(entry.ID) {
			days = append(days, entry.ID)
		}
	}
	return days
}

// ignoreBlockedShard is for a cached log, whose end is one job. Its shard must not stop every sheet of the mesh.
func ignoreBlockedShard(err error) error {
	if unavailable, isUnavailable := errors.AsType[*UnavailableError](err); isUnavailable && unavailable.Answer.Cause == model.CauseShardBlocked {
		return nil
	}
	return err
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

// listEarlyDays returns the days that a clock may have begun too early, as far as they
// concern the sum of day: one from which a sender went back, and the one after clockDay.
func listEarlyDays(days []string, day, clockDay string) (earlyDays []string) {
	for index, begun := range days {
		isReverted := index+1 < len(days) && days[index+1] < begun
		if day == clockDay && countDays(day, begun) == 1 || isReverted && (day == begun || day == days[index+1]) {
			earlyDays = append(earlyDays, begun)
		}
	}
	return earlyDays
}

// GetToday returns the day of a sheet that names none.
func (s *Service) GetToday(ctx context.Context) (client.Today, error) {
	entries, err := s.refreshLog(ctx, &s.days)
	return s.chooseToday(listDays(entries)), err
}

// GuessDay returns the day of a sheet from what the node last knew of the mesh.
func (s *Service) GuessDay(options client.SheetOptions) client.Today {
	entries, _ := s.days.getEntries()
	return s.chooseDay(listDays(entries), options)
}

// chooseDay accepts a named day that is confirmed, the clock's, or next to the mesh's.
func (s *Service) chooseDay(days []string, options client.SheetOptions) client.Today {
	today := s.chooseToday(days)
	currentDay := today.Day
	if today.Doubt != "" {
		currentDay = days[len(days)-1]
	}
	switch distance := countDays(currentDay, options.Day); {
	case options.Day == "":
		return today
	case options.ConfirmsDay || options.Day == today.Day || max(distance, -distance) <= 1:
		return client.Today{Day: options.Day}
	}
	return client.Today{Day: options.Day, Doubt: fmt.Sprintf("the day is given as %s, but the mesh's current day is %s", options.Day, currentDay)}
}

// openDay is chooseDay with the current day log, to which it appends the clock's day if the sheet is for that.
func (s *Service) openDay(ctx context.Context, options client.SheetOptions, queuedDay string) (client.Today, error) {
	for {
		entries, err := s.refreshLog(ctx, &s.days)
		days := listDays(entries)
		chosen := s.chooseDay(days, options)
		if err != nil && len(days) == 0 && options.Day == "" {
			chosen.Doubt = "the mesh's latest day is in a blocked shard, so the node's clock cannot be checked"
		}
		if err != nil || chosen.Doubt != "" || chosen.Day != s.chooseToday(days).Day || len(days) > 0 && chosen.Day == days[len(days)-1] {
			if age := countDays(cmp.Or(queuedDay, chosen.Day), chosen.Day); age < 0 || age > maxQueuedDays {
				chosen.Doubt = fmt.Sprintf("it was queued when the node's clock said %s, but today is %s", queuedDay, chosen.Day)
			}
			chosen.Day = cmp.Or(queuedDay, chosen.Day)
			return chosen, ignoreBlockedShard(err)
		}
		opening, err := s.makeOpening(ctx, chosen.Day)
		if err != nil {
			return chosen, err
		}
		appended, err := s.writeRecord(ctx, dayLog+strconv.Itoa(len(entries)), opening)
		if err != nil {
			return chosen, ignoreBlockedShard(err)
		}
		s.days.setEntries(append(entries, appended))
	}
}

// makeOpening returns the entry of the day log that begins day. Its Others are the devices that may have queued a sheet
// before it. Epochs cannot show that, because no view changes during an outage that leaves no majority.
func (s *Service) makeOpening(ctx context.Context, day string) (record, error) {
	outboxes, err := s.device.SurveyOutboxes(ctx)
	opening := record{ID: day, Action: actionOpen, Token: day, Device: s.getShortDeviceID(), Epoch: s.device.GetView().Epoch}
	for device, state := range outboxes.States {
		if state != model.OutboxHasNoSheets {
			opening.Others = append(opening.Others, FormatDevice(device))
		}
	}
	slices.Sort(opening.Others)
	return opening, err
}
