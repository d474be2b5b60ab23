package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
)

type sumCommand struct {
	Day    string `arg:"" optional:"" help:"The day, as YYYY-MM-DD. The default is today."`
	Prefix string `placeholder:"TEXT" help:"Sum the jobs whose IDs start with this, in place of a day."`
	CSV    string `name:"csv" default:"" enum:",sites,items,sheets" placeholder:"TABLE" help:"Write one table as CSV: sites, items or sheets."`
	meshFlags
}

func (*sumCommand) Help() string {
	return `Writes three tables: each sheet with its state, the totals per site and item, and the totals per item over all sites. Use the totals only if the exit code is 0. Otherwise stderr names each sheet and each site that is missing from them, and the command that settles it.

Examples:

	ceres sum
	ceres sum 2027-01-08 --csv sites > sites.csv
	ceres sum --prefix tally/day-3/`
}

func (c *sumCommand) Validate() error {
	if c.JSON && c.CSV != "" {
		return errors.New("--json conflicts with --csv")
	}
	return nil
}

func (c *sumCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	sum, err := session.getSum(ctx, c.Day, c.Prefix)
	if err != nil {
		return err
	}
	if c.JSON {
		err = console.PrintJSON(sum)
	} else {
		output := bufio.NewWriter(console.Stdout)
		err = errors.Join(c.writeTables(output, console, sum), output.Flush())
	}
	return cmp.Or(err, reportSum(console, sum))
}

func (s *session) getSum(ctx context.Context, day, prefix string) (*client.Sum, error) {
	// The duration grows with the batch, so the request has no timeout. The node ends it if the mesh stalls.
	return callWatchedNode(ctx, s, s.flags.Timeout, false, func(ctx context.Context) (*client.Sum, error) {
		return retryRequest(ctx, s, s.flags.Timeout, func(_ context.Context, nodeClient *client.Client) (*client.Sum, error) {
			return nodeClient.GetSum(ctx, day, prefix)
		})
	})
}

func (c *sumCommand) writeTables(output io.Writer, console *Console, sum *client.Sum) (err error) {
	tables := makeSumTables(sum)
	if c.CSV != "" {
		return newCSVWriter(output, console).writeTable(tables[c.CSV])
	}
	for _, table := range [][2]string{{"Sheets", "sheets"}, {"\nPer site", "sites"}, {"\nAll sites", "items"}} {
		fmt.Fprintln(output, table[0])
		err = cmp.Or(err, (&Console{Stdout: output}).printTable(tables[table[1]]))
	}
	return err
}

// makeSumTables returns the tables sheets, sites and items. The last two have the column delivered if the sum has deliveries.
func makeSumTables(sum *client.Sum) map[string][][]string {
	tables := map[string][][]string{"sheets": {{"job_id", "state", "reason", "kind", "sent", "sites", "left_out"}}}
	for _, listed := range sum.Sheets {
		tables["sheets"] = append(tables["sheets"], []string{
			listed.ID, string(listed.State), listed.Reason, describeKind(listed.SheetOrigin), formatSendTime(listed.SheetOrigin),
			sheet.JoinSites(listed.Sites), strings.Join(listed.Omissions, "; "),
		})
	}
	header := []string{"site", "item", "quantity", "unit", "sheets"}
	if slices.ContainsFunc(sum.Sites, func(total client.Total) bool { return total.Delivered != "" }) {
		header = append(header, "delivered")
	}
	for firstColumn, totals := range [][]client.Total{sum.Sites, sum.Items} {
		rows := [][]string{header[firstColumn:]}
		for _, total := range totals {
			row := []string{total.Site, total.Item, total.Quantity, total.Unit, strconv.Itoa(total.SheetCount), cmp.Or(total.Delivered, "0")}
			rows = append(rows, row[firstColumn:len(header)])
		}
		tables[header[firstColumn]+"s"] = rows
	}
	return tables
}

// checkSites returns an error, with the remedies, if a site may be missing from the sum or be in it twice.
func checkSites(sum *client.Sum) (err error) {
	lines, similarNames := map[client.SiteState]string{}, ""
	for _, report := range sum.SiteReports {
		if !report.State.IsSettled() {
			lines[report.State] += "\n  " + escapeLine(report.Site+": "+report.Reason)
		}
		if report.State == client.SiteSimilar {
			similarNames += " " + quoteArgument(report.Site)
		}
	}
	if text := lines[client.SiteSilent]; text != "" {
		err = newExitError(exitSilentSites, "the sum is incomplete, because sites are silent:%s\n"+
			"  If a site sends nothing that day: ceres sites excuse --day %s SITE\n  If it sends no more sheets: ceres sites close --day %[2]s SITE", text, sum.Day)
	}
	if text := lines[client.SiteSimilar]; text != "" {
		err = errors.Join(err, newExitError(exitSilentSites, "the sum is incomplete, because a site may be misspelt:%s\n"+
			"  If a sheet is a version of another: ceres replace ID OTHER\n  If only its name is wrong: ceres correct --other-sites ID FILE\n"+
			"  If they are different sites: ceres sites confirm --day %s%s", text, sum.Day, similarNames))
	}
	return err
}

// checkItems returns an error, with the remedies, if the name of an item may say that it cannot be used.
func checkItems(sum *client.Sum) error {
	var lines, names string
	for _, report := range sum.QualifiedItems {
		lines += "\n  " + escapeLine(fmt.Sprintf("%s, in %s: it is %s with more words", report.Item, report.SheetID, report.BaseItem))
		names += " " + quoteArgument(report.Item)
	}
	if lines == "" {
		return nil
	}
	return newExitError(exitSilentSites, "the sum is incomplete, because an item may be goods that cannot be used:%s\n"+
		"  If it is spoiled or not on hand: ceres correct --other-sites ID FILE, without its row\n"+
		"  If it is an item of its own: ceres sites confirm --day %s%s", lines, sum.Day, names)
}

// checkDevices returns an error, with the remedy, if an outbox may hold a sheet of the sum's day.
func checkDevices(sum *client.Sum) error {
	if sum.UnreachableDevices == 0 {
		return nil
	}
	var text strings.Builder
	var silentDevices []string
	for _, sender := range sum.UnreachableSenders {
		state := " has sent sheets for " + cmp.Or(sheet.JoinSites(sender.Sites), "that day")
		if sender.SheetCount == 0 {
			state = " has sent none that day"
		}
		if sender.HasUnsentSheets {
			state = " has unsent sheets; wait, or see `ceres outbox` on that device"
		} else {
			silentDevices = append(silentDevices, sender.Device)
		}
		text.WriteString("\n  " + escapeLine(describeSender(sender.Device, sender.DeviceName)+state))
	}
	if sum.HasRefusedFork {
		text.WriteString("\n  Devices of a fork are in range but shut out, and may have sheets of this day. `ceres status` on the member that reports\n" +
			"  fork_refused says how to merge them. An acceptance now counts the day without them.")
	}
	if sum.MayLackDecisions {
		fmt.Fprintf(&text, "\n  The severe recovery step may have given up sheets or decisions of this day. Send its files again, repeat its withdrawals,\n"+
			"  assignments and decisions about sites, and then: ceres sites accept --day %s", sum.Day)
	} else if len(silentDevices) > 0 {
		fmt.Fprintf(&text, "\n  If they have nothing more to send: ceres sites accept --day %s %s\n  If they have left for good: ceres sites retire --day %[1]s %[2]s",
			sum.Day, strings.Join(silentDevices, " "))
	} else if sum.HasRefusedFork {
		text.WriteString("\n  To do that: ceres sites accept --day " + sum.Day)
	}
	return newExitError(exitSilentSites, "the sum may be incomplete: %d devices are unreachable or still sending, and may hold sheets or corrections%s", sum.UnreachableDevices, &text)
}

// checkSum returns an error if the totals may be incomplete.
func checkSum(sum *client.Sum) error {
	failures, counts := map[int]client.ShardFailure{}, unsettledCounts{}
	for _, failure := range sum.FailedShards {
		failures[failure.Shard] = failure
	}
	for _, listed := range sum.Sheets {
		counts.add(listed.State)
	}
	return errors.Join(describeFailures(failures), counts.check("the sum"), checkSites(sum), checkItems(sum), checkDevices(sum))
}

// reportSum writes what the totals lack to stderr, and returns an error if they may be incomplete.
func reportSum(console *Console, sum *client.Sum) error {
	counts := unsettledCounts{}
	for _, listed := range sum.Sheets {
		counts.add(listed.State)
		err := checkSheet(&listed, "")
		if err != nil {
			console.printNotice("%s", escapeText(err.Error()))
		} else if listed.State == client.SheetCounted && (listed.Reason != "" || listed.Omissions != nil) {
			console.printNotice("%s: %s", escapeLine(listed.ID), escapeLine(describeSheet(&listed)))
		}
	}
	for _, report := range sum.SiteReports {
		if report.State == client.SiteNew {
			console.printNotice("%s is a new site; if the name is misspelt, correct its sheet", escapeLine(report.Site))
		}
	}
	for _, decision := range sum.SiteDecisions {
		if decision.Day == sum.Day {
			console.printNotice("%s", describeSiteDecision(&decision))
		}
	}
	settledCount := counts[client.SheetCounted] + counts[client.SheetReplaced] + counts[client.SheetWithdrawn] + counts[client.SheetDuplicate]
	console.printNotice("%s: %d counted, %d replaced, %d withdrawn, %d found twice, %d could not be counted; as of %s", escapeLine(sum.Prefix),
		counts[client.SheetCounted], counts[client.SheetReplaced], counts[client.SheetWithdrawn], counts[client.SheetDuplicate], len(sum.Sheets)-settledCount,
		sum.AsOf.Format(time.DateTime))
	err := checkSum(sum)
	if err == nil && len(sum.Sheets) == 0 {
		return newExitError(exitNotFound, "no sheet's job ID starts with %q; name another day, as in `ceres sum 2027-01-08`", sum.Prefix)
	}
	return err
}
