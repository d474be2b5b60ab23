package outbox

import (
	"strings"
	"time"

	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// oldSheet is how the releases before events stored a queued sheet.
type oldSheet struct {
	Name         string `json:"name"`
	Day          string `json:"day"`
	Replaces     string `json:"replaces"`
	IsDelivery   bool   `json:"add"`
	IsSeparate   bool   `json:"separate"`
	CountsAgain  bool   `json:"again"`
	ChangesSites bool   `json:"other_sites"`
	Sequence     uint64
	DayDoubt     string
	Time         time.Time
}

// convert returns an event that has seen no other. The ID of an entry whose file was queued again ends in "+N".
func (s *oldSheet) convert(id string) *sheet.Draft {
	if index := strings.LastIndexAny(id, "+@"); index >= 0 && id[index] == '+' {
		id = id[:index]
	}
	draft := &sheet.Draft{ID: id, NamesDay: s.Day != "", CountsAgain: s.CountsAgain, IsConverted: true, Event: resolver.Event{
		Action: resolver.ActionSend, Sheet: s.Replaces, Day: sheet.GetDay(id), Name: s.Name, Time: s.Time,
		IsDelivery: s.IsDelivery, IsSeparate: s.IsSeparate, IsWhole: s.ChangesSites,
	}}
	if s.Replaces == "" && s.Day == "" {
		draft.Event.Reason = s.DayDoubt
	}
	return draft
}
