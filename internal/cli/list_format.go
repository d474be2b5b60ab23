package cli

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// jobWriter writes a listing in one of the formats of the list command.
type jobWriter struct {
	format          string
	includesOutputs bool
	output          io.Writer
	*csvWriter
	console *Console

	// For merged-csv: the header of the first output, and the jobs that have no rows in the table.
	header    []string
	unsettled unsettledCounts
}

func newJobWriter(format string, includesOutputs bool, output io.Writer, console *Console) *jobWriter {
	w := &jobWriter{
		format: format, includesOutputs: includesOutputs, output: output, csvWriter: newCSVWriter(output, console), console: console, unsettled: unsettledCounts{},
	}
	if format == "csv" {
		header := []string{"id", "state", "program", "input_sha256", "kind", "limit", "exit_code", "output_size", "output_sha256"}
		if includesOutputs {
			header = append(header, "output_encoding", "output")
		}
		_ = w.writeRow(append(header, "failure", "sent_at", "device_id", "device_name", "file", "parameters")) // The output keeps its first error for Flush.
	}
	return w
}

func (w *jobWriter) writeJob(job *client.ListedJob) error {
	switch w.format {
	case "jsonl":
		return writeJSONLine(w.output, job)
	case "csv":
		return w.writeRow(w.makeJobRow(job))
	}
	_, err := fmt.Fprintf(w.output, "%s\t%s\t%s\n", escapeLine(job.ID), job.State, escapeLine(describeResult(job.Result)))
	return err
}

func describeResult(result *client.ListedResult) string {
	switch {
	case result == nil:
		return "no outcome yet"
	case result.Failure != "":
		return notCountedPrefix + result.Failure
	}
	return fmt.Sprintf("exit code %d, %d bytes", result.ExitCode, result.OutputSize)
}

func (w *jobWriter) makeJobRow(job *client.ListedJob) []string {
	cells, failure := make([]string, 7), ""
	if result := job.Result; result != nil {
		encoding, output := "text", string(result.Output)
		if result.Failure != "" {
			failure = describeResult(result)
		}
		if !utf8.ValidString(output) || strings.ContainsRune(output, 0) {
			encoding, output = "base64", base64.StdEncoding.EncodeToString(result.Output)
		}
		cells = []string{
			string(result.Kind), result.Limit, strconv.FormatUint(uint64(result.ExitCode), 10), strconv.Itoa(result.OutputSize), result.OutputSHA256, encoding, output,
		}
	}
	if !w.includesOutputs {
		cells = cells[:5]
	}
	return slices.Concat([]string{job.ID, string(job.State), job.Spec.Program, job.Spec.InputSHA256}, cells, []string{failure}, makeOriginCells(job.Origin), []string{formatParameters(&job.Spec)})
}

// makeOriginCells returns the cells sent_at, device_id, device_name and file.
func makeOriginCells(origin *client.Origin) []string {
	if origin == nil {
		return make([]string, 4)
	}
	return []string{origin.Time.Format(time.RFC3339), origin.DeviceID, origin.DeviceName, origin.FileName}
}

// formatParameters returns a JSON object, or "" if the job has no parameters.
func formatParameters(spec *client.Spec) string {
	parameters := spec.GetParameters()
	if !parameters.HasParameters() {
		return ""
	}
	encoded, _ := json.Marshal(parameters) // fails for no string
	return string(encoded)
}

// mergeOutput writes all rows of a job's output but those of replacedSites, or none, and names on stderr each job that it leaves out.
func (w *jobWriter) mergeOutput(job *client.ListedJob, replacedSites []string) error {
	rows, err := w.parseOutput(job.Result)
	if err != nil {
		state := client.Sheet{ID: job.ID, State: client.SheetRejected, Reason: strings.TrimPrefix(err.Error(), notCountedPrefix)}
		if job.Result == nil {
			state.State = client.SheetPending
		}
		w.leaveOut(&state)
		return nil
	}
	if w.header == nil {
		w.header = rows[0]
		err = w.writeRow(append([]string{"job_id"}, w.header...))
	}
	for _, row := range rows[1:] {
		if !slices.ContainsFunc(replacedSites, func(site string) bool { return supply.FoldSite(site) == supply.FoldSite(row[0]) }) {
			err = cmp.Or(err, w.writeRow(append([]string{job.ID}, row...)))
		}
	}
	return err
}

func (w *jobWriter) parseOutput(result *client.ListedResult) ([][]string, error) {
	if result == nil || result.Kind != client.KindResult || result.ExitCode != 0 {
		return nil, errors.New(describeResult(result))
	}
	rows, err := csv.NewReader(bytes.NewReader(result.Output)).ReadAll()
	switch {
	case err != nil:
		return nil, fmt.Errorf("its output is not CSV: %w", err)
	case len(rows) == 0 || !utf8.Valid(result.Output):
		return nil, errors.New("its output is empty or not UTF-8")
	case w.header != nil && !slices.Equal(rows[0], w.header):
		return nil, fmt.Errorf("its header is %.200q; expected %.200q", strings.Join(rows[0], ","), strings.Join(w.header, ","))
	}
	return rows, nil
}

func (w *jobWriter) leaveOut(state *client.Sheet) {
	w.console.printNotice("left out %q: %s", state.ID, escapeLine(describeSheet(state)))
	w.unsettled.add(state.State)
}

// checkComplete returns an error if a sum over the merged table may be wrong.
func (w *jobWriter) checkComplete() error { return w.unsettled.check("the table") }
