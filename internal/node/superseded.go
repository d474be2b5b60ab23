package node

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/atomicfile"
	"cepheid.example/ceres/internal/blob"
	"cepheid.example/ceres/internal/model"
)

// maxListedSupersededJobs bounds the files that a status reads.
const maxListedSupersededJobs = 100

// supersededOutcome is the content of a JSON file in supersededName. The file beside it holds the output, unless this device lacked that.
type supersededOutcome struct {
	JobID    string `json:"id"`
	Program  string `json:"program"`
	Input    string `json:"input"`
	Output   string `json:"output"`
	Limit    string `json:"limit,omitempty"`
	ExitCode uint32 `json:"exit_code"`
	Stderr   string `json:"stderr"`
	Worker   string `json:"worker"`
}

// SupersededOutcomes describes the outcomes of this device that the mesh has replaced after a recovery, until the operator deletes them.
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

func (d *driver) writeSuperseded(record *model.Record) error {
	directory, outcome := d.node.directory.getPath(supersededName), record.Outcome
	stem := filepath.Join(directory, hex.EncodeToString(outcome.ExecutionID[:]))
	err := errors.Join(os.MkdirAll(directory, 0o700), atomicfile.SyncDirectory(d.node.directory.path))
	if err != nil {
		return err
	}
	err = d.writeOutput(stem+".output", outcome)
	if err != nil {
		return fmt.Errorf("keep the output of job %q: %w", record.ID, err)
	}
	description, err := json.MarshalIndent(supersededOutcome{
		JobID: record.ID, Program: record.Spec.Program.Digest.String(), Input: record.Spec.Input.Digest.String(), Output: outcome.OutputRef.Digest.String(),
		Limit: outcome.Limit.String(), ExitCode: outcome.ExitCode, Stderr: string(outcome.Stderr), Worker: outcome.Worker.String(),
	}, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(stem+".json", description)
}

// writeOutput writes nothing if this device has no intact copy of a blob output.
func (d *driver) writeOutput(path string, outcome *model.Outcome) error {
	if outcome.OutputRef.IsInline() {
		return atomicfile.Write(path, outcome.Output)
	}
	blobPath, err := d.blobs.GetPath(outcome.OutputRef)
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	output, err := os.ReadFile(blobPath)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, output)
}

func (d *dataDirectory) listSupersededOutcomes() SupersededOutcomes {
	directory := d.getPath(supersededName)
	names, _ := fs.Glob(os.DirFS(directory), "*.json") // fails only on a bad pattern
	outcomes := SupersededOutcomes{Directory: directory, Count: len(names)}
	for _, name := range names[:min(len(names), maxListedSupersededJobs)] {
		var description supersededOutcome
		content, _ := os.ReadFile(filepath.Join(directory, name))
		if json.Unmarshal(content, &description) == nil { // Count still reports an unreadable file.
			outcomes.JobIDs = append(outcomes.JobIDs, description.JobID)
		}
	}
	return outcomes
}
