package node

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxListedSupersededJobs bounds the files that a status reads.
	maxListedSupersededJobs = 100
	unlistedJobsInterval    = time.Second
)

// supersededJob is the content of a JSON file in datadir.SupersededName. The file beside it holds the output, or the
// input of a job that was only saved, unless this device lacked that.
type supersededJob struct {
	JobID        string            `json:"id"`
	Program      string            `json:"program"`
	Input        string            `json:"input"`
	Arguments    []string          `json:"arguments,omitempty"`
	Environment  map[string]string `json:"environment,omitempty"`
	SharedInputs []string          `json:"shared,omitempty"`
	// The remaining fields are zero for a job without an outcome.
	Output   string `json:"output"`
	Limit    string `json:"limit,omitempty"`
	ExitCode uint32 `json:"exit_code"`
	Stderr   string `json:"stderr"`
	Worker   string `json:"worker"`
}

// supersededOutput is the part of a supersededJob that is known of an output which store format 3 has kept without its record.
type supersededOutput struct {
	JobID  string `json:"id"`
	Output string `json:"output"`
}

// SupersededOutcomes describes the outcomes of this device that the mesh has replaced after a recovery or a fork, until the operator deletes them.
type SupersededOutcomes struct {
	Directory string
	Count     int
	JobIDs    []string // of the first ones
}

func (h host) KeepSuperseded(record *model.Record, done func(error)) {
	h.goroutines.Go(func() {
		err := h.writeSuperseded(record)
		h.loop.post(func() { done(err) })
	})
}

func (h host) KeepSupersededOutput(jobID string, output model.BlobRef, done func(error)) {
	canCopy := !h.IsDiskLow(int(output.Size))
	h.goroutines.Go(func() {
		err := h.writeSupersededOutput(jobID, output, canCopy)
		h.loop.post(func() { done(err) })
	})
}

func (d *driver) createSupersededDirectory() (string, error) {
	directory := d.node.directory.GetPath(datadir.SupersededName)
	return directory, errors.Join(os.MkdirAll(directory, 0o700), atomicfile.SyncDirectory(d.node.directory.Path))
}

// writeSupersededOutput links the blob, which needs no space. Without hard links it copies the blob if canCopy is true.
func (d *driver) writeSupersededOutput(jobID string, output model.BlobRef, canCopy bool) error {
	blobPath, err := d.blobs.GetPath(output)
	if err != nil {
		return err
	}
	directory, err := d.createSupersededDirectory()
	if err != nil {
		return err
	}
	name := model.HashJobID(jobID + output.Digest.String())
	stem := filepath.Join(directory, hex.EncodeToString(name[:]))
	_ = os.Remove(stem + ".output") // of an earlier process; Link reports a failure
	if err = os.Link(blobPath, stem+".output"); err != nil && canCopy {
		err = copyFileAtomically(blobPath, stem+".output")
	}
	if err != nil {
		return err
	}
	return writeSupersededDescription(stem, supersededOutput{JobID: jobID, Output: output.Digest.String()})
}

func (d *driver) writeSuperseded(record *model.Record) error {
	directory, err := d.createSupersededDirectory()
	if err != nil {
		return err
	}
	job := supersededJob{JobID: record.ID, Program: record.Spec.Program.Digest.String(), Input: record.Spec.Input.Digest.String()}
	parameters := record.Spec.Parameters.Decode()
	job.Arguments, job.Environment = parameters.Arguments, parameters.Environment
	for _, ref := range parameters.SharedInputs {
		job.SharedInputs = append(job.SharedInputs, ref.Digest.String())
	}
	var stem string
	if outcome := record.Outcome; outcome != nil {
		job.Output, job.Limit, job.ExitCode = outcome.OutputRef.Digest.String(), outcome.Limit.String(), outcome.ExitCode
		job.Stderr, job.Worker = string(outcome.Stderr), outcome.Worker.String()
		stem = filepath.Join(directory, hex.EncodeToString(outcome.ExecutionID[:]))
		err = d.writePayload(stem+".output", outcome.OutputRef, outcome.Output)
	} else {
		name := model.HashJobID(job.JobID + job.Program + job.Input + string(record.Spec.Parameters))
		stem = filepath.Join(directory, hex.EncodeToString(name[:]))
		err = d.writePayload(stem+".input", record.Spec.Input, record.Input)
	}
	if err != nil {
		return fmt.Errorf("keep the payload of job %q: %w", record.ID, err)
	}
	return writeSupersededDescription(stem, job)
}

func writeSupersededDescription(stem string, job any) error {
	description, err := json.MarshalIndent(job, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(stem+".json", description)
}

// writePayload writes inline if ref is inline, and nothing if this device has no intact copy of a blob.
func (d *driver) writePayload(path string, ref model.BlobRef, inline []byte) error {
	if ref.IsInline() {
		return atomicfile.Write(path, inline)
	}
	blobPath, err := d.blobs.GetPath(ref)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	return copyFileAtomically(blobPath, path)
}

func copyFileAtomically(sourcePath, path string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, content)
}

// runUnlistedJobReports polls, because the operator deletes the superseded jobs without telling the node.
func (d *driver) runUnlistedJobReports() {
	for {
		hasSuperseded := len(listSupersededFiles(d.node.directory.GetPath(datadir.SupersededName))) > 0
		d.loop.post(func() { d.core.UpdateUnlistedJobs(hasSuperseded) })
		select {
		case <-d.context.Done():
			return
		case <-time.After(unlistedJobsInterval):
		}
	}
}

func listSupersededFiles(directory string) []string {
	names, _ := fs.Glob(os.DirFS(directory), "*.json") // fails only on a bad pattern
	return names
}

func listSupersededOutcomes(d *datadir.Directory) SupersededOutcomes {
	directory := d.GetPath(datadir.SupersededName)
	names := listSupersededFiles(directory)
	outcomes := SupersededOutcomes{Directory: directory, Count: len(names)}
	for _, name := range names[:min(len(names), maxListedSupersededJobs)] {
		if description, isReadable := readSupersededJob(directory, name); isReadable { // Count still reports an unreadable file.
			outcomes.JobIDs = append(outcomes.JobIDs, description.JobID)
		}
	}
	return outcomes
}

func readSupersededJob(directory, name string) (description supersededJob, isReadable bool) {
	content, _ := os.ReadFile(filepath.Join(directory, name)) // empty content is no JSON
	err := json.Unmarshal(content, &description)
	return description, err == nil
}

// ReadArguments yields the ID and the arguments of each superseded job that has any, and whose ID starts with prefix. An ID may repeat.
func (o SupersededOutcomes) ReadArguments(prefix string) iter.Seq2[string, []string] {
	return func(yield func(string, []string) bool) {
		for _, name := range listSupersededFiles(o.Directory) {
			job, isReadable := readSupersededJob(o.Directory, name)
			if isReadable && len(job.Arguments) > 0 && strings.HasPrefix(job.JobID, prefix) && !yield(job.JobID, job.Arguments) {
				return
			}
		}
	}
}
