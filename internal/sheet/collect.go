package sheet

import (
	"context"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
)

// releasedTallyDigests are the SHA-256 digests of tally in earlier releases, whose jobs a mesh may still hold.
// Add each release when tally first changes after it.
var releasedTallyDigests = map[string]string{
	"0.1.0": "cf13c6c61b66f7cb36b28785587be1b4adf75a6eb5eacb1dc572c4d1922296e7",
}

// MakeDayFilter selects the jobs of a day, and the sheets and records whose IDs name no day.
func (s *Service) MakeDayFilter(day string) (model.ListFilter, error) {
	prefix, err := FormatDayPrefix(day)
	if err != nil {
		return model.ListFilter{}, err
	}
	digest, err := s.tally.getDigest()
	filter := model.ListFilter{
		Prefix: prefix, IncludesOutputs: true,
		Programs: []model.Digest{digest, recordDigest}, ExcludedPrefixes: []string{indexPrefix, ProgramName + "/####-##-##/"},
	}
	for _, text := range releasedTallyDigests {
		released, _ := hex.DecodeString(text) // a constant
		filter.Programs = append(filter.Programs, model.Digest(released))
	}
	return filter, err
}

// CollectDay returns the batch of a day's sum. addJobs must add to the batch all jobs that the filter selects.
func (s *Service) CollectDay(ctx context.Context, day string, addJobs func(*Batch, model.ListFilter) error) (*Batch, error) {
	filter, err := s.MakeDayFilter(day)
	if err != nil {
		return nil, err
	}
	batch := NewBatch()
	batch.day = day
	batch.earlyDays, err = s.findEarlyDays(ctx, day)
	if err == nil {
		err = addJobs(batch, filter)
	}
	otherDays := slices.Clone(batch.earlyDays)
	for originalID, latest := range batch.assignments {
		if latest.day == day {
			otherDays = append(otherDays, GetDay(originalID))
		}
	}
	slices.Sort(otherDays)
	for _, otherDay := range slices.Compact(otherDays) {
		if err == nil && otherDay != "" && otherDay != day {
			err = addJobs(batch, model.ListFilter{Prefix: ProgramName + "/" + otherDay + "/", IncludesOutputs: true})
		}
	}
	return batch, err
}

// assignment is the latest assignment record of a sheet.
type assignment struct {
	index int
	day   string
}

func (b *Batch) addAssignment(recordID string, value record) {
	index, _ := strconv.Atoi(recordID[strings.LastIndexByte(recordID, '/')+1:])
	if latest, isKnown := b.assignments[value.ID]; !isKnown || index > latest.index {
		b.assignments[value.ID] = assignment{index, value.Day}
	}
}

// splitByDay returns the lineages of the batch's day, and those that may belong to it. It drops those of other days.
func (b *Batch) splitByDay(lineages []*lineage) (dated, undated []*lineage) {
	for _, l := range lineages {
		assigned, isAssigned := b.assignments[l.originalID]
		day := GetDay(l.originalID)
		if isAssigned {
			day = assigned.day
		} else if slices.Contains(b.earlyDays, day) && !b.hasRecord(l.originalID, datedSuffix) {
			day = ""
		}
		switch {
		case b.day == "" || day == b.day:
			dated = append(dated, l)
		case day == "" && l.getLatest().State != client.SheetWithdrawn:
			undated = append(undated, l)
		}
	}
	return dated, undated
}
