// Package node runs one device: it drives the protocol core with a real clock,
// store, transport and sandbox. All exported methods are safe for concurrent use.
package node

import (
	"context"
	"io"
	"time"

	"cepheid.example/ceres/internal/model"
)

// Node is a running device.
type Node struct{}

// Init creates a mesh whose first member is the device in dataDirectory, and returns the invite.
func Init(dataDirectory string, groupSize int) (invite string, err error) { return "", ErrClosed }

// Start opens the data directory and the mesh port, and returns while the device joins.
func Start(config Config) (*Node, error) { return nil, ErrClosed }

// PutProgram validates and stores a module.
func (n *Node) PutProgram(ctx context.Context, module io.Reader) (model.BlobRef, error) {
	return model.BlobRef{}, ErrClosed
}

// Submission is the argument of Submit.
type Submission struct {
	ID        string
	Program   model.Digest
	Input     io.Reader
	InputSize int64         // -1 if unknown
	Wait      time.Duration // how long to wait for the outcome; 0 returns once saved
}

// Submit submits a job. If the answer is saved or committed with another spec
// than the returned one, the ID belongs to another job.
func (n *Node) Submit(ctx context.Context, submission Submission) (model.Answer, model.Spec, error) {
	return model.Answer{}, model.Spec{}, ErrClosed
}

// Get reads a job, and waits up to wait for its outcome.
func (n *Node) Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error) {
	return model.Answer{}, ErrClosed
}

// OpenOutput returns the verified output bytes of a committed answer.
func (n *Node) OpenOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error) {
	return nil, ErrClosed
}

// Counters are totals since the start of the process.
type Counters struct {
	Submissions       uint64
	Reads             uint64
	Executions        uint64 // sandbox runs started
	ExecutionFailures uint64 // runs in which the device failed, not the job
	MessagesSent      uint64
	MessagesReceived  uint64
	MalformedMessages uint64
	StoreSyncs        uint64
	ViewsInstalled    uint64
}

// Status is the health of a device.
type Status struct {
	model.Status
	Counters
	Address         string // advertised HOST:PORT
	Workers         int
	RunningJobs     int
	IsAcceptingJobs bool
	HasDiskSpace    bool
	FreeDiskBytes   int64
	Uptime          time.Duration
	// JoinError says why a device that is not a member has failed to join so far.
	JoinError string
}

// GetStatus returns the device's health.
func (n *Node) GetStatus() Status { return Status{} }

// View is the installed membership view.
type View struct {
	Epoch     model.Epoch
	GroupSize int
	Members   []*model.Member // sorted by device ID; immutable
}

// GetView returns the installed view, whose epoch is 0 before the first one.
func (n *Node) GetView() View { return View{} }

// SetAcceptingJobs sets whether this device runs jobs.
func (n *Node) SetAcceptingJobs(isAccepting bool) {}

// DropFilter simulates a partition in tests. Its entries are HOST:PORT mesh addresses.
type DropFilter struct {
	Outgoing []string // nothing is sent to these
	Incoming []string // nothing is received from these
}

// SetDropFilter replaces the filter. The zero value drops nothing.
func (n *Node) SetDropFilter(filter DropFilter) error { return ErrClosed }

// Leave asks the mesh to remove this device, and returns once it has or after a few seconds. Call Close afterwards.
func (n *Node) Leave(ctx context.Context) error { return ErrClosed }

// Done is closed when the device has stopped, after Close or a fatal error.
func (n *Node) Done() <-chan struct{} { return nil }

// Close stops the device. It returns the fatal error that stopped it earlier, if any.
func (n *Node) Close() error { return nil }
