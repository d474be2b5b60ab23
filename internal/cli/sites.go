package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
)

type sitesCommand struct {
	Action client.SiteAction `arg:"" enum:"expect,close,excuse,confirm,accept,retire,register,undo" help:"expect, close, excuse, confirm, accept, retire, register or undo."`
	Sites  []string          `arg:"" optional:"" name:"site" sep:"none" help:"The sites' names, the devices for accept and retire, or for undo the decision's ID."`
	Day    string            `placeholder:"YYYY-MM-DD" help:"The day of the decision. The default is today."`
	meshFlags
}

func (*sitesCommand) Help() string {
	return `A day's sum is incomplete while a site has no sheet that is on the list, or that reported on the previous day with sheets.

	expect SITE...      puts sites on the list from the day on; any other name is then asked about
	close SITE...       stops expecting sites from the day on
	excuse SITE...      completes that one day without them
	confirm SITE...     says that similar names are different sites, or usable items
	accept [DEVICE...]  completes the day without these devices, or all that it waits for now
	undo ID             cancels one of these decisions
	retire [DEVICE...]  stops all sums from waiting for devices that are gone for good
	register            lets this device queue sheets in a mesh of over 32 members, before its first one

Example:

	ceres sites expect 'Camp 7' Hilltop Riverside`
}

func (c *sitesCommand) Run(ctx context.Context, console *Console) error {
	decision := client.SiteDecision{ID: client.GenerateToken(), Action: c.Action, Day: c.Day, Sites: c.Sites}
	if c.Action == client.SiteAccept || c.Action == client.SiteRetire {
		decision.Sites, decision.Devices = nil, c.Sites
	}
	if c.Action == client.SiteUndo {
		if len(c.Sites) != 1 {
			return newUsageError("undo has %d arguments; expected the ID of one decision", len(c.Sites))
		}
		decision.ID, decision.Sites = c.Sites[0], nil
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	result, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.SiteDecision, error) {
		return nodeClient.DecideSites(ctx, decision)
	})
	switch {
	case err != nil:
	case c.JSON:
		err = console.PrintJSON(result)
	case c.Action != client.SiteUndo:
		_, err = fmt.Fprintln(console.Stdout, describeSiteDecision(result))
	}
	return err
}

func describeSiteDecision(decision *client.SiteDecision) string {
	devices := "Devices " + strings.Join(decision.Devices, " ")
	if len(decision.Devices) == 0 {
		devices = "No device"
	}
	switch decision.Action {
	case client.SiteRegister:
		return "This device may queue sheets, and sums wait for it"
	case client.SiteRetire:
		return devices + ": retired; a device that returns registers again"
	}
	effect := map[client.SiteAction]string{
		client.SiteExpect: "expected from", client.SiteClose: "closed from", client.SiteExcuse: "excused for", client.SiteAccept: "accepted for",
		client.SiteConfirm: "confirmed from",
	}[decision.Action]
	return escapeLine(fmt.Sprintf("%s: %s %s; to undo: ceres sites undo %s",
		cmp.Or(sheet.JoinSites(decision.Sites), devices), effect, decision.Day, quoteArgument(decision.ID)))
}
