package export

import (
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/api"
	"cepheid.example/ceres/internal/protocol/model"
)

// recordCopy is one store's record of a job.
type recordCopy struct {
	*model.Record
	source string
	// isCurrent means that no recovery or fork has voided the record's flags.
	isCurrent bool
}

// mergedRecord stands for all copies with one outcome, or for a job without any.
type mergedRecord struct {
	Entry
	spec    model.Spec
	origin  model.Origin
	outcome *model.Outcome
	// isBinding means that a client may have received this outcome although the job has another.
	isBinding bool
	isProven  bool
}

// mergeCopies returns the entries of one job. A proven commit overrides the uncommitted
// outcomes of its own history (J5). Every other outcome is kept.
func mergeCopies(copies []recordCopy) []mergedRecord {
	var outcomes []mergedRecord
	for _, c := range copies {
		if !c.IsDone() {
			continue
		}
		index := slices.IndexFunc(outcomes, func(known mergedRecord) bool { return known.outcome.ExecutionID == c.Outcome.ExecutionID })
		if index < 0 {
			index, outcomes = len(outcomes), append(outcomes, mergedRecord{Entry: Entry{Job: api.ConvertRecord(c.Record)}, spec: c.Spec, origin: c.Origin, outcome: c.Outcome})
		}
		merged := &outcomes[index]
		merged.Sources = append(merged.Sources, c.source)
		merged.isBinding = merged.isBinding || c.IsCommitted || !c.isCurrent
		merged.isProven = merged.isProven || c.IsCommitted && c.isCurrent
	}
	if len(outcomes) == 0 {
		return []mergedRecord{mergeUnfinished(copies)}
	}
	provenCount := 0
	for _, merged := range outcomes {
		if merged.isProven {
			provenCount++
		}
	}
	outcomes = slices.DeleteFunc(outcomes, func(merged mergedRecord) bool { return provenCount > 0 && !merged.isBinding })
	for index := range outcomes {
		switch merged := &outcomes[index]; {
		case merged.isProven && provenCount == 1:
			merged.State, merged.Sources = client.StateCommitted, nil
		case merged.isBinding && len(outcomes) > 1:
			merged.State = StateConflict
		default:
			merged.State = StateUnconfirmed
		}
	}
	return outcomes
}

// mergeUnfinished returns the entry of a job that has no outcome in any copy.
func mergeUnfinished(copies []recordCopy) mergedRecord {
	highest := copies[0]
	var sources []string
	for _, c := range copies {
		if c.isCurrent && c.Receipt != nil {
			entry := Entry{Job: api.ConvertRecord(c.Record)}
			entry.State = client.StateSaved
			return mergedRecord{Entry: entry, spec: c.Spec}
		}
		if c.Supersedes(highest.Record) {
			highest = c
		}
		sources = append(sources, c.source)
	}
	entry := Entry{Job: api.ConvertRecord(highest.Record), Sources: sources}
	entry.State = StateUnconfirmed
	return mergedRecord{Entry: entry, spec: highest.Spec}
}
