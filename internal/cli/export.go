package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/export"
)

type exportCommand struct {
	OutputDirectory string   `arg:"" type:"path" help:"A new or empty directory for the files."`
	DataDirectories []string `arg:"" optional:"" help:"Read these data directories, without changing them, in place of the mesh. This needs no node and no majority."`
	Prefix          string   `placeholder:"TEXT" help:"Export only the jobs whose IDs start with this."`
	Wait            bool     `xor:"waiting" help:"Wait until every listed job is committed."`
	Follow          bool     `xor:"waiting" help:"Keep exporting new outcomes until interrupted."`
	meshFlags
}

func (*exportCommand) Help() string {
	return `Writes each output to a file, each job with its sender to jobs.csv and jobs.jsonl, each day's totals and sheet states to sums/, and what is missing to report.json. It prints each job's ID, state and file. The exit code is 0 only if the export is complete and no job in it has failed.

Examples:

	ceres export results
	ceres export flight-4 --prefix flight-4/ --wait
	ceres export results /media/*/ceres`
}

func (c *exportCommand) Validate() error {
	if len(c.DataDirectories) > 0 && (c.Wait || c.Follow) {
		return errors.New("--wait and --follow need a running mesh, not data directories")
	}
	return nil
}

// exportSource adds the jobs under prefix to writer, and returns what it may have missed.
type exportSource interface {
	Export(ctx context.Context, prefix string, writer *export.Writer) (gaps []export.Gap, problems []string, err error)
	SumDay(ctx context.Context, day string) (*client.Sum, error)
}

func (c *exportCommand) Run(ctx context.Context, console *Console) error {
	if len(c.DataDirectories) > 0 {
		directories, err := export.OpenDirectories(c.DataDirectories)
		if err != nil {
			return newUsageError("%v", err)
		}
		defer directories.Close()
		return c.exportJobs(ctx, console, directories)
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return fmt.Errorf("%w\n%s", err, offlineExportHint)
	}
	return c.exportJobs(ctx, console, &meshExport{session: session, console: console, waits: c.Wait, follows: c.Follow})
}

const offlineExportHint = "Without a majority, name the data directories that are left: ceres export OUTPUT_DIRECTORY DATA_DIRECTORY..."

func (c *exportCommand) exportJobs(ctx context.Context, console *Console, source exportSource) error {
	sums := &sumExport{source: source, sheetIDs: map[string]bool{}}
	var table *csvWriter
	writer, err := export.NewWriter(c.OutputDirectory, chooseExtension, func(entry *export.Entry) error {
		sums.noteEntry(entry)
		return errors.Join(table.writeTable([][]string{makeExportRow(entry)}), c.printEntry(console, entry))
	})
	if err != nil {
		return newUsageError("%v", err)
	}
	table = newCSVWriter(writer.GetTable(), &Console{})
	err = table.writeTable([][]string{exportColumns})
	if err != nil {
		return err
	}
	gaps, problems, exportErr := source.Export(ctx, c.Prefix, writer)
	if exportErr == nil {
		exportErr = sums.writeSums(ctx, c.Prefix, writer)
	}
	if exportErr != nil {
		gaps, problems = export.MakeEndedEarlyGaps(), append(problems, exportErr.Error())
	}
	report, err := writer.Finish(c.Prefix, gaps, problems)
	if err != nil {
		return errors.Join(exportErr, err)
	}
	console.printNotice("%d committed jobs in %s", report.CommittedCount, escapeLine(c.OutputDirectory))
	if report.Complete && report.FailedCount > 0 {
		return newExitError(exitJobFailed, "the export is complete, but %d of its jobs have failed; %s has each one's exit code and stderr",
			report.FailedCount, filepath.Join(c.OutputDirectory, export.IndexName))
	} else if report.Complete {
		return nil
	}
	exitCode := exitUnavailable
	switch {
	case exportErr != nil:
		exitCode = chooseExitCode(exportErr)
	case report.ConflictCount > 0:
		exitCode = exitSpecMismatch
	case len(gaps)+len(problems)+report.UnconfirmedCount+report.MissingOutputCount == 0:
		exitCode = exitPending
		if report.PendingCount == 0 {
			return sums.incompleteErr
		}
	}
	return newExitError(exitCode, "the export may be incomplete; see %s%s", filepath.Join(c.OutputDirectory, export.ReportName), describeReport(report))
}

func (c *exportCommand) printEntry(console *Console, entry *export.Entry) error {
	if c.JSON {
		return console.PrintJSON(entry)
	}
	if failure := entry.Outcome.DescribeFailure(); failure != "" {
		console.printNotice("%s: %s", escapeLine(entry.ID), escapeLine(failure))
	}
	_, err := fmt.Fprintf(console.Stdout, "%s\t%s\t%s\n", escapeLine(entry.ID), entry.State, escapeLine(entry.File+entry.Error))
	return err
}

var exportColumns = []string{"id", "state", "output_file", "failure", "sent_at", "device_id", "device_name", "file", "program", "parameters"}

func makeExportRow(entry *export.Entry) []string {
	return slices.Concat(
		[]string{entry.ID, string(entry.State), entry.File, cmp.Or(entry.Outcome.DescribeFailure(), entry.Error)},
		makeOriginCells(entry.Origin),
		[]string{entry.Spec.Program, formatParameters(&entry.Spec)},
	)
}

func describeReport(report *export.Report) string {
	var text strings.Builder
	for _, line := range []struct {
		count       int
		description string
	}{
		{report.ConflictCount, "outcomes conflict with another outcome of their job"},
		{report.UnconfirmedCount, "records are not known to be confirmed"},
		{report.MissingOutputCount, "outputs are missing"},
		{report.PendingCount, "jobs are saved and have no outcome"},
		{report.FailedCount, "committed jobs have failed"},
	} {
		if line.count > 0 {
			fmt.Fprintf(&text, "\n  %d %s", line.count, line.description)
		}
	}
	const maxPrintedDevices = 20
	for _, gap := range report.MissingShards {
		fmt.Fprintf(&text, "\n  %s: %d shards: %s", gap.Cause, len(gap.Shards), formatRanges(gap.Shards))
		if deviceCount := len(gap.Devices); deviceCount > 0 {
			fmt.Fprintf(&text, "\n    %d devices may hold them, such as %s", deviceCount, strings.Join(gap.Devices[:min(deviceCount, maxPrintedDevices)], " "))
		}
	}
	for _, day := range report.IncompleteDays {
		fmt.Fprintf(&text, "\n  the sum of %s is incomplete", day)
	}
	for _, problem := range report.Problems {
		text.WriteString("\n  " + problem)
	}
	return text.String()
}

// formatRanges writes ascending numbers as in "0-3 7".
func formatRanges(numbers []int) string {
	var ranges []string
	for len(numbers) > 0 {
		length := 1
		for length < len(numbers) && numbers[length] == numbers[0]+length {
			length++
		}
		text := strconv.Itoa(numbers[0])
		if length > 1 {
			text += "-" + strconv.Itoa(numbers[length-1])
		}
		ranges, numbers = append(ranges, text), numbers[length:]
	}
	return strings.Join(ranges, " ")
}

// chooseExtension never returns the extension of a format that a browser or a shell runs.
func chooseExtension(output []byte) string {
	switch {
	case bytes.HasPrefix(output, []byte("site,item,quantity,unit\n")):
		return ".csv"
	case bytes.HasPrefix(output, []byte(`{"type":"FeatureCollection"`)):
		return ".geojson"
	case !utf8.Valid(output) || bytes.IndexByte(output, 0) >= 0:
		return ".bin"
	case bytes.HasPrefix(output, []byte("{")) && json.Valid(output):
		return ".json"
	}
	return ".txt"
}
