package sheet

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"

	"cepheid.example/ceres/client"
)

// A command is based on the state that its sender saw, which the sheet's DecisionCount names. Each decision
// is written at the index that follows the entries that the request has read, and so fails if it has missed one.

// AnyCount is the seenCount of a command that is based on the state that the node finds.
const AnyCount = -1

// maxDecisionAttempts bounds how often one request loses the end of a log to other requests.
const maxDecisionAttempts = 32

var errLogChanged = newError(client.CodeTimeout, "other requests keep changing the sheet; repeating the request is safe")

// getLastStored returns the latest of listDecisions, or an empty record.
func (v *version) getLastStored() *record {
	if decisions := v.listDecisions(); len(decisions) > 0 {
		return decisions[len(decisions)-1]
	}
	return &record{}
}

// runCommand calls decide, which can write nothing if the sheet has another decision after the first seenCount.
func (r *request) runCommand(seenCount int, decide func()) {
	if r.err != nil {
		return
	}
	r.seenCount = seenCount
	if seenCount == AnyCount {
		r.seenCount = len(r.getSheet().listDecisions())
	}
	r.repeatOnConflict(decide)
}

// repeatOnConflict calls decide, and again with the current logs whenever another request has appended to one first.
func (r *request) repeatOnConflict(decide func()) {
	for attempt := 1; r.err == nil; attempt++ {
		decide()
		if !errors.Is(r.err, errLogChanged) || attempt == maxDecisionAttempts {
			return
		}
		ids := slices.Collect(maps.Keys(r.isLoaded))
		r.err, r.isLoaded = nil, map[string]bool{"": true}
		r.loadSheets(ids...)
	}
}

// writeDecision writes entry at entry.index. A decision that the sender has not seen must be
// a part of this one, or a correction if this is an assignment, which moves that too.
func (r *request) writeDecision(log string, entry record) error {
	isOverridden := func(other *record) bool {
		successor := r.versions[cmp.Or(other.Others...)]
		isCorrection := other.Action == actionReplaced && successor != nil && successor.correctedID == r.id
		return other.Token != entry.Token && (entry.Action != actionAssign || !isCorrection)
	}
	if r.seenCount != AnyCount { // otherwise the request may have no sheet yet
		if decisions := r.getSheet().listDecisions(); r.seenCount > len(decisions) || slices.ContainsFunc(decisions[r.seenCount:], isOverridden) {
			return newError(client.CodeInvalidRequest, "sheet %q has changed since it was read (decision_count is %d, not %d); check its state, and decide again",
				r.id, len(decisions), r.seenCount)
		}
	}
	_, isOwn, err := r.submitRecord(r.ctx, log+strconv.Itoa(entry.index), entry, outcomeTimeout)
	if err == nil && !isOwn {
		return errLogChanged
	}
	return err
}
