package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/atomicfile"
)

// Entries of the output directory; see docs/export.md.
const (
	IndexName       = "jobs.jsonl"
	TableName       = "jobs.csv"
	ReportName      = "report.json"
	outputsName     = "outputs"
	sumsName        = "sums"
	unconfirmedName = "unconfirmed"
)

// The states of an Entry, besides client.StateCommitted and client.StateSaved.
const (
	// StateUnconfirmed is a stored job or outcome that the mesh may or may not have confirmed.
	StateUnconfirmed client.State = "unconfirmed"
	// StateConflict is an outcome that may have been committed, for a job that has another outcome too.
	StateConflict client.State = "conflict"
)

// Entry is one line of the index. A job has several only if it has several outcomes.
type Entry struct {
	client.Job
	// File is the output's path in the output directory, with slashes.
	File string `json:"file,omitempty"`
	// Error says why the output is missing.
	Error string `json:"error,omitempty"`
	// Sources are the stores that hold an unconfirmed or conflicting record.
	Sources []string `json:"sources,omitempty"`
}

// Report says what an export may lack.
type Report struct {
	// Complete means that every saved job has its one committed outcome in the export, and every day's sum is complete.
	Complete           bool     `json:"complete"`
	Prefix             string   `json:"prefix"`
	CommittedCount     int      `json:"committed_count"`
	FailedCount        int      `json:"failed_count"` // of CommittedCount
	PendingCount       int      `json:"pending_count"`
	UnconfirmedCount   int      `json:"unconfirmed_count"`
	ConflictCount      int      `json:"conflict_count"`
	MissingOutputCount int      `json:"missing_output_count"`
	IncompleteDays     []string `json:"incomplete_days,omitempty"`
	MissingShards      []Gap    `json:"missing_shards"`
	Problems           []string `json:"problems"`
}

// Gap is a set of shards that may have further jobs, for one cause.
type Gap struct {
	Cause  string `json:"cause"`
	Shards []int  `json:"shards"`
	// Devices may hold those jobs.
	Devices []string `json:"devices,omitempty"`
}

// Writer fills a new output directory. Add is safe for concurrent use.
type Writer struct {
	root *os.Root
	// chooseExtension returns the end of the name of a file with this output.
	chooseExtension func(output []byte) string
	onEntry         func(*Entry) error

	mutex        sync.Mutex
	index, table *os.File
	directories  map[string]bool
	failedIDs    map[string]bool
	report       Report
}

// ErrNotEmpty keeps an export from replacing a file or mixing with another export.
var ErrNotEmpty = errors.New("the output directory is not empty")

// NewWriter creates directory, or accepts an empty one. It calls onEntry for one written entry at a time.
func NewWriter(directory string, chooseExtension func(output []byte) string, onEntry func(*Entry) error) (*Writer, error) {
	err := os.MkdirAll(directory, 0o700)
	if err != nil {
		return nil, err
	}
	existing, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	} else if len(existing) > 0 {
		return nil, fmt.Errorf("%w: %s", ErrNotEmpty, directory)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	w := &Writer{root: root, chooseExtension: chooseExtension, onEntry: onEntry, directories: map[string]bool{}, failedIDs: map[string]bool{}}
	w.index, err = w.createFile(IndexName)
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	w.table, err = w.createFile(TableName)
	if err != nil {
		return nil, errors.Join(err, w.index.Close(), root.Close())
	}
	return w, nil
}

// GetTable returns the file TableName, which the caller fills and Finish makes durable.
func (w *Writer) GetTable() io.Writer { return w.table }

func (w *Writer) createFile(name string) (*os.File, error) {
	return w.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// Add writes output, if entry has an outcome and no Error, and then the entry.
func (w *Writer) Add(entry Entry, output []byte) error {
	if entry.Outcome != nil {
		outcome := *entry.Outcome
		outcome.Output, entry.Outcome = nil, &outcome
	}
	if entry.Outcome != nil && entry.Error == "" {
		directory, variant := outputsName, ""
		if entry.State != client.StateCommitted {
			directory, variant = unconfirmedName, entry.Outcome.ExecutionID
		}
		entry.File = path.Join(directory, makeFileName(&entry.Job, variant)+w.chooseExtension(output))
		err := w.writeOutput(entry.File, output)
		if err != nil {
			return fmt.Errorf("write the output of job %q: %w", entry.ID, err)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	err := json.NewEncoder(w.index).Encode(entry)
	if err != nil {
		return err
	}
	if entry.File != "" {
		w.directories[path.Dir(entry.File)], w.directories[path.Dir(path.Dir(entry.File))] = true, true
	}
	w.report.countEntry(&entry)
	if entry.State == client.StateCommitted && entry.Outcome.DescribeFailure() != "" {
		w.failedIDs[entry.ID] = true
	}
	return w.onEntry(&entry)
}

func (w *Writer) writeOutput(name string, output []byte) error {
	err := w.root.MkdirAll(path.Dir(name), 0o700)
	if err != nil {
		return err
	}
	file, err := w.createFile(name)
	if err != nil {
		return err
	}
	_, err = file.Write(output)
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, w.root.Remove(name))
	}
	return nil
}

func (r *Report) countEntry(entry *Entry) {
	switch entry.State {
	case client.StateCommitted:
		r.CommittedCount++
	case client.StateSaved:
		r.PendingCount++
	case StateConflict:
		r.ConflictCount++
	default:
		r.UnconfirmedCount++
	}
	if entry.Error != "" {
		r.MissingOutputCount++
	}
}

// AddSumFile writes one file of a day's sum.
func (w *Writer) AddSumFile(day, name string, content []byte) error {
	directory := path.Join(sumsName, day)
	w.directories[sumsName], w.directories[directory] = true, true
	return w.writeOutput(path.Join(directory, name), content)
}

// ReportSum enters a sum into the report. A rejected sheet that is replaced or withdrawn no longer counts as a failed job.
func (w *Writer) ReportSum(sum *client.Sum) {
	if !sum.Complete && sum.Day != client.NoDay {
		w.report.IncompleteDays = append(w.report.IncompleteDays, sum.Day)
	}
	for _, sheet := range sum.Sheets {
		if sheet.State.IsSettled() {
			delete(w.failedIDs, sheet.ID)
			for _, id := range sheet.CopyIDs {
				delete(w.failedIDs, id)
			}
		}
	}
}

// Finish makes all files durable, writes the report last, and closes the writer.
func (w *Writer) Finish(prefix string, gaps []Gap, problems []string) (*Report, error) {
	report := &w.report
	report.Prefix, report.MissingShards, report.Problems = prefix, append([]Gap{}, gaps...), append([]string{}, problems...)
	report.FailedCount = len(w.failedIDs)
	report.Complete = len(report.IncompleteDays)+len(gaps)+len(problems)+report.PendingCount+report.UnconfirmedCount+report.ConflictCount+report.MissingOutputCount == 0
	content, err := json.MarshalIndent(report, "", " ")
	err = errors.Join(err, w.index.Sync(), w.index.Close(), w.table.Sync(), w.table.Close(), w.root.Close())
	for directory := range w.directories {
		err = errors.Join(err, atomicfile.SyncDirectory(filepath.Join(w.root.Name(), directory)))
	}
	if err != nil {
		return nil, err
	}
	return report, atomicfile.Write(filepath.Join(w.root.Name(), ReportName), append(content, '\n'))
}
