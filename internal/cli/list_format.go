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
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/client"
)

var plainNumber = regexp.MustCompile(`^[-+]?[0-9]+([.,][0-9]+)?$`)

// jobWriter writes a listing in one of the formats of the list command.
type jobWriter struct {
	format          string
	includesOutputs bool
	output          io.Writer
	rows            *csv.Writer
	console         *Console
	isTerminal      bool

	// For merged-csv: the header of the first output, and the jobs that have no rows in the table.
	header                    []string
	pendingCount, failedCount int
}

func newJobWriter(format string, includesOutputs bool, output io.Writer, console *Console) *jobWriter {
	w := &jobWriter{
		format: format, includesOutputs: includesOutputs, output: output, rows: csv.NewWriter(output), console: console, isTerminal: isTerminal(console.Stdout),
	}
	if format == "csv" {
		header := []string{"id", "state", "program", "input_sha256", "kind", "limit", "exit_code", "output_size", "output_sha256"}
		if includesOutputs {
			header = append(header, "output_encoding", "output")
		}
		_ = w.writeRow(header) // The output keeps its first error for Flush.
	}
	return w
}

func (w *jobWriter) writeJob(job *client.ListedJob) error {
	switch w.format {
	case "jsonl":
		return json.NewEncoder(w.output).Encode(job)
	case "csv":
		return w.writeRow(w.makeJobRow(job))
	case "merged-csv":
		return w.mergeOutput(job)
	}
	_, err := fmt.Fprintf(w.output, "%s\t%s\t%s\n", escapeLine(job.ID), job.State, describeResult(job.Result))
	return err
}

func describeResult(result *client.ListedResult) string {
	switch {
	case result == nil:
		return "no outcome yet"
	case result.Kind == client.KindLimitExceeded:
		return "exceeded its " + result.Limit + " limit"
	}
	return fmt.Sprintf("exit code %d, %d bytes", result.ExitCode, result.OutputSize)
}

func (w *jobWriter) makeJobRow(job *client.ListedJob) []string {
	cells := make([]string, 7)
	if result := job.Result; result != nil {
		encoding, output := "text", string(result.Output)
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
	return append([]string{job.ID, string(job.State), job.Spec.Program, job.Spec.InputSHA256}, cells...)
}

func (w *jobWriter) writeRow(cells []string) error {
	for index, cell := range cells {
		if cells[index] = neutralizeFormula(cell); w.isTerminal {
			cells[index] = escapeText(cells[index])
		}
	}
	return errors.Join(w.rows.Write(cells), w.flushRows())
}

func (w *jobWriter) flushRows() error {
	w.rows.Flush()
	return w.rows.Error()
}

// neutralizeFormula puts an apostrophe before text that a spreadsheet would evaluate. Many locales
// split lines at semicolons or tabs and not at commas, so a cell can also start after those.
func neutralizeFormula(cell string) string {
	if plainNumber.MatchString(cell) {
		return cell
	}
	var safe strings.Builder
	isCellStart := true
	for _, character := range cell {
		if isCellStart && strings.ContainsRune("=+-@", character) {
			safe.WriteByte('\'')
		}
		safe.WriteRune(character)
		isCellStart = strings.ContainsRune(";\t\r\n", character) || isCellStart && (character == '"' || unicode.IsSpace(character))
	}
	return safe.String()
}

// mergeOutput writes all rows of a job's output or none, and names on stderr each job that it leaves out.
func (w *jobWriter) mergeOutput(job *client.ListedJob) error {
	rows, err := w.parseOutput(job.Result)
	if err != nil {
		if w.console.printNotice("left out %q: %s", job.ID, escapeLine(err.Error())); job.Result == nil {
			w.pendingCount++
		} else {
			w.failedCount++
		}
		return nil
	}
	if w.header == nil {
		w.header = rows[0]
		err = w.writeRow(append([]string{"job_id"}, w.header...))
	}
	for _, row := range rows[1:] {
		err = cmp.Or(err, w.writeRow(append([]string{job.ID}, row...)))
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

// checkComplete returns an error if a sum over the merged table would miss a job.
func (w *jobWriter) checkComplete() error {
	exitCode := exitJobFailed
	if w.failedCount == 0 {
		exitCode = exitPending
	}
	if w.failedCount+w.pendingCount == 0 {
		return nil
	}
	return newExitError(exitCode, "the table is incomplete: %d jobs have no usable output, and %d are not committed yet", w.failedCount, w.pendingCount)
}
