package sheet

import (
	"fmt"

	"cepheid.example/ceres/client"
)

// effect is what must hold for a command's sheet if the command succeeds. A zero field requires nothing.
type effect struct {
	isCounted, isWithdrawn, isDelivery bool
	replacedIDs, addedIDs              []string
	day, undoneToken                   string
}

// finishCommand ends every command that changes a sheet. A settled state means success
// to every client, so it returns one only if the resolved records have the expected effect.
func (r *request) finishCommand(expected effect) (client.Sheet, error) {
	sheet, err := r.finish()
	if err != nil || !sheet.State.IsSettled() {
		return sheet, err
	}
	if reason := r.explainMissingEffect(sheet, expected); reason != "" {
		return client.Sheet{}, newError(client.CodeInvalidRequest, "the command is not in effect: sheet %q %s", sheet.ID, reason)
	}
	return sheet, nil
}

// explainMissingEffect returns how a settled sheet differs from expected, with the remedy, or "".
func (r *request) explainMissingEffect(sheet client.Sheet, expected effect) string {
	switch {
	case expected.isCounted && sheet.State == client.SheetWithdrawn:
		return "was withdrawn; to count it again, undo the withdrawal"
	case expected.isCounted && r.getSheet().state == client.SheetRejected:
		return fmt.Sprintf("was rejected by tally; name its current version %q", sheet.OtherID)
	case expected.isCounted && sheet.State != client.SheetCounted:
		return fmt.Sprintf("does not count, because %s; to count it, let it replace that sheet", sheet.Reason)
	case expected.isWithdrawn && sheet.State != client.SheetWithdrawn,
		expected.isDelivery && !sheet.IsDelivery,
		expected.day != "" && sheet.Day != expected.day,
		hasToken(listEffective(r.getSheet().entries), expected.undoneToken):
		return "was changed by another request; check its state, and decide again"
	}
	if id := r.findReplacedID(expected.addedIDs); id != "" {
		return fmt.Sprintf("has replaced %q, and so cannot add to it; to count both, undo the replacement first", id)
	}
	for _, id := range expected.replacedIDs {
		if current := r.versions[id].getCurrent(); current.id != sheet.ID {
			return fmt.Sprintf("counts, but not instead of %q, because of another decision; to change that, let it replace that sheet", current.id)
		}
	}
	return ""
}

// findReplacedID returns one of ids instead of which the request's sheet counts, or "".
func (r *request) findReplacedID(ids []string) string {
	for _, id := range ids {
		if v := r.versions[id]; v != nil && v.head == r.getSheet() && v.isLive() {
			return id
		}
	}
	return ""
}
