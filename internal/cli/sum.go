package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"cepheid.example/ceres/client"
)

type sumCommand struct {
	Day    string `arg:"" optional:"" help:"The day, as YYYY-MM-DD. The default is today."`
	Prefix string `placeholder:"TEXT" help:"Sum the jobs whose IDs start with this, in place of a day."`
	CSV    string `name:"csv" default:"" enum:",sites,items,sheets" placeholder:"TABLE" help:"Write one table as CSV: sites, items or sheets."`
	meshFlags
}

func (*sumCommand) Help() string {
	return `Writes three tables: each sheet with its state, the totals per site and item, and the totals per item over all sites. Use the totals only if the exit code is 0. Otherwise stderr names each sheet that is missing from them, and the command that settles it.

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
	return callMesh(ctx, s, s.flags.Timeout, func(_ context.Context, nodeClient *client.Client) (*client.Sum, error) {
		return nodeClient.GetSum(ctx, day, prefix)
	})
}

func (c *sumCommand) writeTables(output io.Writer, console *Console, sum *client.Sum) (err error) {
	sheetRows := [][]string{{"job_id", "state", "reason"}}
	for _, listed := range sum.Sheets {
		sheetRows = append(sheetRows, []string{listed.ID, string(listed.State), listed.Reason})
	}
	siteRows := [][]string{{"site", "item", "quantity", "unit", "sheets"}}
	for _, total := range sum.Sites {
		siteRows = append(siteRows, []string{total.Site, total.Item, total.Quantity, total.Unit, strconv.Itoa(total.SheetCount)})
	}
	itemRows := [][]string{siteRows[0][1:]}
	for _, total := range sum.Items {
		itemRows = append(itemRows, []string{total.Item, total.Quantity, total.Unit, strconv.Itoa(total.SheetCount)})
	}
	if c.CSV != "" {
		writer := newCSVWriter(output, console)
		for _, row := range map[string][][]string{"sheets": sheetRows, "sites": siteRows, "items": itemRows}[c.CSV] {
			err = cmp.Or(err, writer.writeRow(row))
		}
		return cmp.Or(err, writer.flushRows())
	}
	for _, table := range []struct {
		title string
		rows  [][]string
	}{{"Sheets", sheetRows}, {"\nPer site", siteRows}, {"\nAll sites", itemRows}} {
		fmt.Fprintln(output, table.title)
		err = cmp.Or(err, (&Console{Stdout: output}).printTable(table.rows))
	}
	return err
}

// reportSum writes what the totals lack to stderr, and returns an error if they may be incomplete.
func reportSum(console *Console, sum *client.Sum) error {
	counts := unsettledCounts{}
	for _, listed := range sum.Sheets {
		counts.add(listed.State)
		err := checkSheet(&listed, "")
		if err != nil {
			console.printNotice("%s", escapeText(err.Error()))
		}
	}
	settledCount := counts[client.SheetCounted] + counts[client.SheetReplaced] + counts[client.SheetWithdrawn] + counts[client.SheetDuplicate]
	console.printNotice("%s: %d counted, %d replaced, %d withdrawn, %d found twice, %d could not be counted", escapeLine(sum.Prefix),
		counts[client.SheetCounted], counts[client.SheetReplaced], counts[client.SheetWithdrawn], counts[client.SheetDuplicate], len(sum.Sheets)-settledCount)
	failures := map[int]client.ShardFailure{}
	for _, failure := range sum.FailedShards {
		failures[failure.Shard] = failure
	}
	err := errors.Join(describeFailures(failures), counts.check("the sum"))
	if err == nil && len(sum.Sheets) == 0 {
		return newExitError(exitNotFound, "no sheet's job ID starts with %q; name another day, as in `ceres sum 2027-01-08`", sum.Prefix)
	}
	return err
}
