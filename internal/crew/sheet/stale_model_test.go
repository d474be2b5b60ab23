package sheet

import (
	"errors"
	"slices"
	"testing"

	"cepheid.example/ceres/client"
)

// sendStaleCorrection sends the correction f again, and names any earlier version that no longer counts. The crew means no change by it.
func (c *crews) sendStaleCorrection(f, target *file) {
	submission := c.makeSubmission(client.SheetOptions{Replaces: target.id, ChangesSites: true}, f)
	var err error
	if c.IntN(2) == 0 {
		_, err = pick(c, c.nodes).Send(c.Context(), submission)
	} else {
		_, err = pick(c, c.nodes).SendQueued(c.Context(), submission, Queued{ID: "tally/" + c.day + "/queued", Token: MakeToken()})
	}
	if err != nil && !errors.Is(err, client.CodeInvalidRequest) {
		c.Fatal(err)
	}
}

// confirmReplacedFile says that current adds to other, which it has replaced.
func (c *crews) confirmReplacedFile(current, other *file) {
	sheet, err := pick(c, c.nodes).Confirm(c.Context(), current.id, AnyCount, Answer{OtherIDs: []string{other.id}})
	if !errors.Is(err, client.CodeInvalidRequest) {
		c.Fatalf("confirming %s beside the replaced %s gives %+v, %v; expected %s", current.id, other.id, sheet, err, client.CodeInvalidRequest)
	}
	c.refusals.Add(1)
}

// One crew corrects a sheet and withdraws corrections, while another acts on states that it saw earlier.
func TestStaleCommandsChangeNoSum(t *testing.T) {
	playDays(t, *randomDayCount/4, 1, func(c *crews) {
		d := c.addDocument(0, c.IntN(2) == 0)
		c.sendPlainly(c.writeFile(d, false))
		for range 12 {
			current, chosen, first := d.getCurrent(), pick(c, d.files), d.files[0]
			staleTargets := slices.DeleteFunc(chosen.listEarlier(func(*file) bool { return true }), func(f *file) bool { return f == chosen || f == current })
			switch choice := c.IntN(4); {
			case choice == 0 && current != first:
				c.withdrawFile(current)
			case choice == 1 && len(staleTargets) > 0:
				c.sendStaleCorrection(chosen, pick(c, staleTargets))
			case choice == 2 && chosen != current && !chosen.isWithdrawn:
				c.confirmReplacedFile(current, chosen)
			default:
				c.sendFiles(client.SheetOptions{Replaces: current.id, ChangesSites: true}, false, c.writeFile(d, false))
			}
			c.settleDay(10)
		}
	})
}
