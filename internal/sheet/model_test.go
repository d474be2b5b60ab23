package sheet

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"cepheid.example/ceres/client"
)

// camp is what a crew knows of its own sheet.
type camp struct {
	site, latestID string
	quantity       int // 0 while it has no sheet that counts
	sentQuantities []int
}

// repeatRequest makes some of the mesh's steps fail, and repeats request until it succeeds.
func repeatRequest(t *rapid.T, f fixture, request func() (client.Sheet, error)) client.Sheet {
	remainingSteps := rapid.IntRange(0, 60).Draw(t, "failing step")
	f.mesh.Intercept = func() bool {
		remainingSteps--
		return remainingSteps != 0
	}
	sheet, err := request()
	if _, isUnavailable := errors.AsType[*UnavailableError](err); isUnavailable {
		sheet, err = request()
	}
	if err != nil {
		t.Fatal(err)
	}
	return sheet
}

// Crews repeat, edit, revert and withdraw files with one name, and answer each question truthfully.
func TestSumFollowsTheCrewsIntentions(test *testing.T) {
	rapid.Check(test, func(t *rapid.T) {
		f := newFixture(test)
		camps := []*camp{{site: "A"}, {site: "B"}, {site: "C"}}
		send := func(c *camp, options client.SheetOptions, quantity int) client.Sheet {
			content := strings.ReplaceAll(formatSheet(c.site, quantity), "\n", rapid.SampledFrom([]string{"\n", "\r\n"}).Draw(t, "line ending"))
			return repeatRequest(t, f, func() (client.Sheet, error) { return f.service.Send(t.Context(), makeSubmission(options, content)) })
		}
		for range 25 {
			index := rapid.IntRange(0, len(camps)-1).Draw(t, "camp")
			c, quantity := camps[index], 10*index+rapid.IntRange(1, 4).Draw(t, "quantity")
			switch action := rapid.SampledFrom([]string{"repeat", "upload", "correct", "withdraw"}).Draw(t, "action"); {
			case action == "repeat" && c.latestID != "":
				send(c, client.SheetOptions{Name: rapid.SampledFrom([]string{"stock.csv", "x.csv", ""}).Draw(t, "name")}, rapid.SampledFrom(c.sentQuantities).Draw(t, "earlier"))
			case action == "withdraw" && c.quantity != 0:
				c.latestID, c.quantity = repeatRequest(t, f, func() (client.Sheet, error) { return f.service.Withdraw(t.Context(), c.latestID) }).OtherID, 0
			default:
				options := client.SheetOptions{Name: "stock.csv"}
				if action == "correct" {
					options.Replaces = c.latestID
				}
				sheet := send(c, options, quantity)
				if sheet.State != client.SheetCounted {
					// A crew that has a counting sheet corrects that one, and does not restore another beside it.
					if c.quantity != 0 {
						sheet.OtherID = c.latestID
					}
					sheet = send(c, client.SheetOptions{Replaces: sheet.OtherID}, quantity)
				}
				c.latestID, c.quantity, c.sentQuantities = sheet.ID, quantity, append(c.sentQuantities, quantity)
			}
			if sum, expected := f.computeSum("tally/"), fmt.Sprint(camps[0].quantity+camps[1].quantity+camps[2].quantity); sum != expected {
				t.Fatalf("the sum is %q; expected %q", sum, expected)
			}
		}
	})
}
