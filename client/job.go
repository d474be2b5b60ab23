package client

import (
	"fmt"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// State is the progress of a job.
type State string

// The values of State.
const (
	StateSaved     State = "saved"
	StateCommitted State = "committed"
	// StateQueued and StateRejected are states of an [OutboxEntry]. Neither is saved.
	StateQueued   State = "queued"
	StateRejected State = "rejected"
)

// Job is what the mesh has confirmed about a job ID.
type Job struct {
	ID    string `json:"id"`
	State State  `json:"state"`
	Spec  Spec   `json:"spec"`
	// Origin is set for StateCommitted, unless an earlier release has saved the job.
	Origin *Origin `json:"origin,omitempty"`
	// Receipt is set whenever a submission returns StateSaved.
	Receipt *Receipt `json:"receipt,omitempty"`
	// Outcome is set for StateCommitted.
	Outcome *Outcome `json:"outcome,omitempty"`
	// Phases is set for StateCommitted if a submission with IncludesPhases started the job.
	Phases []Phase `json:"phases,omitempty"`
}

// Phase is the time that a job has waited for one thing, such as its lease. openapi.yaml lists the names.
type Phase struct {
	Name   string  `json:"name"`
	Millis float64 `json:"ms"`
}

// FormatPhases returns phases as one line of text.
func FormatPhases(phases []Phase) string {
	parts := make([]string, len(phases))
	for index, phase := range phases {
		parts[index] = fmt.Sprintf("%s %.1f", phase.Name, phase.Millis)
	}
	return strings.Join(parts, ", ") + " ms"
}

// Spec identifies the program and input that a job ID is bound to.
type Spec struct {
	Program     string `json:"program"` // sha256:HEX
	InputSHA256 string `json:"input_sha256"`
	InputSize   int    `json:"input_size"`
	// The remaining fields are the job's [Parameters], with each name resolved.
	Arguments         []string          `json:"arguments,omitempty"`
	Environment       map[string]string `json:"environment,omitempty"`
	SharedInputs      []Content         `json:"shared,omitempty"`
	NeedsVerification bool              `json:"verify,omitempty"`
}

// Equal reports whether both specs describe the same job.
func (s *Spec) Equal(other Spec) bool {
	parameters := s.GetParameters()
	return s.Program == other.Program && s.InputSHA256 == other.InputSHA256 && s.InputSize == other.InputSize && parameters.EqualsParameters(other.GetParameters())
}

// GetParameters returns the parameters that submit the same job again.
func (s *Spec) GetParameters() Parameters {
	parameters := Parameters{Arguments: s.Arguments, Environment: s.Environment, NeedsVerification: s.NeedsVerification}
	for _, content := range s.SharedInputs {
		parameters.SharedInputs = append(parameters.SharedInputs, content.Digest)
	}
	return parameters
}

// Origin says who sent a job. If several devices have, it names one, and the same one on every read.
type Origin struct {
	DeviceID   string    `json:"device_id"`
	DeviceName string    `json:"device_name,omitempty"`
	Time       time.Time `json:"time"` // by that device's clock, in whole seconds
	FileName   string    `json:"file,omitempty"`
}

// Receipt is the evidence that a job is saved: StoredBy is a majority of Group.
type Receipt struct {
	Epoch    uint64   `json:"epoch"`
	Group    []string `json:"group"`
	StoredBy []string `json:"stored_by"`
}

// Kind classifies an outcome.
type Kind string

// The values of Kind.
const (
	KindResult        Kind = "result" // any exit code, or a trap
	KindLimitExceeded Kind = "limit_exceeded"
)

// MaxEmbeddedOutputSize is the largest output that [Outcome.Output] carries.
const MaxEmbeddedOutputSize = 64 << 10

// Outcome is a job's one committed outcome. Its JSON encoding is identical on
// every read from every device, so its fields and their order never change.
type Outcome struct {
	Kind     Kind   `json:"kind"`
	Limit    string `json:"limit,omitempty"` // "time", "memory" or "output"
	ExitCode uint32 `json:"exit_code"`
	// Output is nil above MaxEmbeddedOutputSize; see [Client.ReadOutput].
	Output       []byte `json:"output,omitzero"`
	OutputSize   int    `json:"output_size"`
	OutputSHA256 string `json:"output_sha256"`
	Stderr       string `json:"stderr"` // the last 4 KiB
	Worker       string `json:"worker"`
	Verifier     string `json:"verifier,omitempty"` // the second device with this result, if Spec.NeedsVerification
	ExecutionID  string `json:"execution_id"`
	CPUMillis    uint32 `json:"cpu_ms"`
}

// DescribeFailure returns the whole reason why a job did not succeed, or "" if it did.
func DescribeFailure(limit string, exitCode uint32, stderr string) string {
	var reason string
	switch {
	case limit != "":
		reason = "the job exceeded its " + limit + " limit"
	case exitCode == model.ExitCodeSelfCheck:
		reason = "the job's self-check failed"
	case exitCode != 0:
		reason = fmt.Sprintf("the job exited with code %d", exitCode)
	default:
		return ""
	}
	return strings.TrimSuffix(reason+": "+strings.TrimSpace(stderr), ": ")
}

// DescribeFailure returns the whole reason why the job did not succeed. It is "" for a success, and for a nil outcome.
func (o *Outcome) DescribeFailure() string {
	if o == nil {
		return ""
	}
	return DescribeFailure(o.Limit, o.ExitCode, o.Stderr)
}

// Headers of GET /v1/jobs/{id}/output.
const (
	HeaderKind     = "Ceres-Kind"
	HeaderExitCode = "Ceres-Exit-Code"
	HeaderLimit    = "Ceres-Limit"
)
