package sheet

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// The first node that reads records of an earlier release converts all of them, and stores the events: one part for each day,
// and then a manifest. The manifest identifies the records, so that a late one, which a merge or a returning
// device has brought, causes another conversion. That supersedes the first, because it has a greater weight.

const (
	manifestPrefix = eventPrefix + "converted/"
	partInfix      = "/" + reservedPrefix + "part/"
)

// manifest is stored in the mesh, so its JSON names never change.
type manifest struct {
	// Parts is by the day in the IDs of the records. The part "" also has the events that name several days.
	Parts map[string]manifestPart `json:"parts"`
}

type manifestPart struct {
	ID string `json:"id"`
	// Weight counts two for each source record, and one for a pending one. Hash identifies them.
	Weight int    `json:"weight"`
	Hash   string `json:"hash"`
}

// conversion is a manifest with the parts that are at hand.
type conversion struct {
	manifest
	id     string
	values map[string][]byte // by part ID
}

func formatPartPrefix(day string) string {
	return strings.TrimSuffix(ProgramName+"/"+day, "/") + partInfix
}

func isPartID(id string) bool { return strings.HasPrefix(id, formatPartPrefix(GetDay(id))) }

func (c *conversion) computeWeight() (weight int) {
	for _, part := range c.Parts {
		weight += part.Weight
	}
	return weight
}

func (c *conversion) findLastDay() (lastDay string) {
	for day := range c.Parts {
		lastDay = max(lastDay, day)
	}
	return lastDay
}

func describeSources(jobs []*legacy.Job) (part manifestPart) {
	var keys []string
	for _, job := range jobs {
		part.Weight++
		if job.PendingReason == "" {
			part.Weight, keys = part.Weight+1, append(keys, job.ID+"\x00"+job.OutputDigest)
		} else {
			keys = append(keys, job.ID)
		}
	}
	slices.Sort(keys)
	part.Hash = resolver.HashKey(keys...)[:16]
	return part
}

// findConversion returns the latest of the stored conversions and cached, if it covers all sources. Without any sources that is an empty one.
func (r *Records) findConversion(cached *conversion) *conversion {
	latest := cmp.Or(cached, &conversion{})
	for id, value := range r.values {
		stored := &conversion{id: id, values: r.values}
		if strings.HasPrefix(id, manifestPrefix) && json.Unmarshal(value, &stored.manifest) == nil &&
			cmp.Or(stored.computeWeight()-latest.computeWeight(), map[bool]int{true: strings.Compare(id, latest.id)}[latest != cached]) > 0 {
			latest = stored
		}
	}
	for day, jobs := range r.sources {
		stored, actual := latest.Parts[day], describeSources(jobs)
		if stored.Hash != actual.Hash && stored.Weight <= actual.Weight || latest.values[stored.ID] == nil || latest.values[latest.Parts[""].ID] == nil {
			return nil
		}
	}
	return latest
}

// convert needs the sources of all days.
func (r *Records) convert() *conversion {
	parts := map[string][]resolver.Event{"": nil}
	for day := range r.sources {
		parts[day] = nil
	}
	for _, converted := range legacy.Convert(slices.Concat(slices.Collect(maps.Values(r.sources))...)) {
		day := GetDay(converted.ID)
		if days := listNamedDays(&converted); converted.Action != resolver.ActionSend && converted.Action != resolver.ActionAssign && len(days) == 1 {
			day = days[0]
		}
		parts[day] = append(parts[day], converted)
	}
	made := &conversion{manifest: manifest{map[string]manifestPart{}}, values: map[string][]byte{}}
	for day, events := range parts {
		value, part := encodeJSON(events), describeSources(r.sources[day])
		part.ID = event.DeriveID(formatPartPrefix(day), value)
		made.Parts[day], made.values[part.ID] = part, value
	}
	made.id = event.DeriveID(manifestPrefix, encodeJSON(made.manifest))
	return made
}

// applyConversion adds the events of the days that are listed.
func (r *Records) applyConversion(current *conversion, isListed func(day string) bool) {
	for day, part := range current.Parts {
		var events []resolver.Event
		if !isListed(day) || json.Unmarshal(current.values[part.ID], &events) != nil {
			continue
		}
		for _, converted := range events {
			r.parsed.AddEvent(converted.ID, converted)
		}
	}
}

// storeConversion may fail, because the next load requests it again.
func (s *Service) storeConversion(ctx context.Context) {
	made := s.unstoredConversion.Swap(nil)
	if made == nil {
		return
	}
	err := runConcurrently(slices.Collect(maps.Keys(made.values)), func(id string) error {
		_, err := s.events.Append(ctx, id, made.values[id])
		return err
	})
	var global []resolver.Event
	_ = json.Unmarshal(made.values[made.Parts[""].ID], &global) // convert has encoded it
	for _, converted := range global {
		if converted.Action == resolver.ActionExpectSites && err == nil {
			err = s.hintListedSites(ctx, converted.Sites)
		}
	}
	if err == nil {
		_, err = s.events.Append(ctx, lastOldDayHint, []byte(made.findLastDay()))
	}
	if err == nil {
		_, _ = s.events.Append(ctx, made.id, encodeJSON(made.manifest))
	}
}
