package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxRequestInputSize bounds Node.requestInputSize; further submissions are refused as overloaded.
const maxRequestInputSize = 24 << 20

// Submission is the argument of Submit.
type Submission struct {
	ID        string
	Program   model.Digest
	Input     io.Reader
	InputSize int64         // -1 if unknown
	Wait      time.Duration // how long to wait for the outcome; 0 returns once saved
	// Parameters must be valid. OpenSharedInput returns the bytes of one of their shared inputs that the device lacks.
	Parameters      model.ParameterValues
	OpenSharedInput func(ctx context.Context, ref model.BlobRef) (io.ReadCloser, error)
	// FileName and Time are for the job's origin. The default Time is the present.
	FileName string
	Time     time.Time
	// AllowsLookup lets a device that lacks disk space answer for a committed ID without storing any blob. It needs Input.
	AllowsLookup bool
	// InstallationError is why the device could not store Program. It replaces ErrUnknownProgram.
	InstallationError error
}

// Submit submits a job. If the answer is saved or committed with another spec
// than the returned one, the ID belongs to another job.
func (n *Node) Submit(ctx context.Context, submission Submission) (model.Answer, model.Spec, error) {
	if err := model.ValidateJobID(submission.ID); err != nil {
		return model.Answer{}, model.Spec{}, fmt.Errorf("%w: %w", ErrInvalidJobID, err)
	}
	d := n.driver.Load()
	receivedAt := time.Now()
	if answer, isFound := d.findCommittedJob(ctx, &submission); isFound {
		spec, err := computeSpec(&submission, answer.Spec.Program)
		return answer, spec, err
	}
	program, err := d.findProgram(ctx, submission.Program)
	if submission.InstallationError != nil && errors.Is(err, ErrUnknownProgram) {
		err = submission.InstallationError
	}
	if err != nil {
		return model.Answer{}, model.Spec{}, err
	}
	defer d.blobs.Pin(program)()
	bufferSize := getPrefixSize(submission.InputSize)
	defer n.requestInputSize.Add(-bufferSize)
	if n.requestInputSize.Add(bufferSize) > maxRequestInputSize {
		n.counters.refusals[model.RefusalMemoryLimit].Add(1)
		return model.MakeRefusal(model.RefusalMemoryLimit), model.Spec{}, nil
	}
	job := &model.Job{ID: submission.ID, Spec: model.Spec{Program: program, Parameters: submission.Parameters.Encode()}, Origin: d.makeOrigin(&submission, receivedAt)}
	if err := d.readInput(ctx, job, submission.Input, submission.InputSize); err != nil {
		return model.Answer{}, model.Spec{}, err
	}
	if !job.Spec.Input.IsInline() {
		defer d.blobs.Pin(job.Spec.Input)()
	}
	for _, ref := range submission.Parameters.SharedInputs {
		defer d.blobs.Pin(ref)()
		err := d.loadSharedInput(ctx, &submission, ref)
		if err != nil {
			return model.Answer{}, model.Spec{}, err
		}
	}
	n.counters.submissions.Add(1)
	answer, err := d.submitJob(ctx, job, submission.Wait, receivedAt)
	return answer, job.Spec, err
}

// submitJob passes job to the core, and adds the time outside it to the answer's phases.
func (d *driver) submitJob(ctx context.Context, job *model.Job, wait time.Duration, receivedAt time.Time) (model.Answer, error) {
	if d.attachment != nil {
		return d.attachment.requestAnswer(ctx, wire.ProxySubmit, job, wait)
	}
	var submittedAt time.Time
	answer, err := d.requestAnswer(ctx, len(job.Input), func(done func(model.Answer)) func() {
		submittedAt = time.Now()
		d.admitsFromReserve = allowsDiskReserve(ctx) && d.disk.claim(int64(len(job.ID)+len(job.Input)), true) == nil
		defer func() { d.admitsFromReserve = false }()
		return d.core.Submit(job, wait, done)
	})
	if answer.Phases != nil {
		phases := *answer.Phases
		phases.AddTime(model.PhaseAnswer, max(0, time.Since(submittedAt)-phases.ComputeTotal()))
		phases.AddTime(model.PhaseIntake, submittedAt.Sub(receivedAt))
		answer.Phases = &phases
	}
	return answer, err
}

// Get reads a job, and waits up to wait for its outcome.
func (n *Node) Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error) {
	if err := model.ValidateJobID(id); err != nil {
		return model.Answer{}, fmt.Errorf("%w: %w", ErrInvalidJobID, err)
	}
	n.counters.reads.Add(1)
	d := n.driver.Load()
	if d.attachment != nil {
		return d.attachment.requestAnswer(ctx, wire.ProxyRead, &model.Job{ID: id}, wait)
	}
	return d.requestAnswer(ctx, len(id), func(done func(model.Answer)) func() {
		if readsHints(ctx) {
			return d.core.ReadHint(id, wait, done)
		}
		return d.core.Read(id, wait, done)
	})
}

// requestAnswer runs start as a step, unless ctx ends first. If ctx ends later, it calls the function that start has returned.
func (d *driver) requestAnswer(ctx context.Context, size int, start func(done func(model.Answer)) (cancel func())) (model.Answer, error) {
	cancel := func() {} // Only steps access it.
	answer, err := tryCall(ctx, d, size, func(done func(model.Answer)) {
		if ctx.Err() == nil {
			d.startRequest(ctx, func() { cancel = start(done) })
		}
	})
	switch {
	case errors.Is(err, errQueueFull):
		answer, err = model.MakeRefusal(model.RefusalMemoryLimit), nil
	case err != nil:
		d.loop.post(func() { cancel() })
	}
	if answer.Cause == model.CauseOverloaded {
		d.node.counters.refusals[answer.RefusalReason].Add(1)
	}
	return answer, err
}

// readInput sets job.Spec.Input, and either sets job.Input or stores a blob.
// declaredSize is negative if unknown.
func (d *driver) readInput(ctx context.Context, job *model.Job, reader io.Reader, declaredSize int64) error {
	maxSize := model.MaxPayloadSize - int64(job.Spec.ComputePayloadSize())
	if max(declaredSize, 0) > maxSize {
		return makeInputSizeError(job)
	}
	if reader == nil {
		reader = bytes.NewReader(nil)
	}
	// One byte more than an inline input can have tells whether the input ends there.
	prefixSize := getPrefixSize(declaredSize)
	prefix, err := readPrefix(reader, prefixSize+1)
	if err != nil {
		return fmt.Errorf("read input: %w", err)
	}
	if len(prefix) <= model.MaxInlineSize {
		job.Input, job.Spec.Input = prefix, model.MakeBlobRef(prefix)
		if declaredSize < 0 {
			job.Input = bytes.Clone(prefix) // releases the unused capacity
		}
	} else {
		job.Spec.Input, err = d.storeBlob(ctx, io.MultiReader(bytes.NewReader(prefix), reader), max(declaredSize, prefixSize), maxSize)
	}
	switch size := int64(job.Spec.Input.Size); {
	case size > maxSize || errors.Is(err, blob.ErrTooLarge):
		return makeInputSizeError(job)
	case err != nil:
		return err
	case declaredSize >= 0 && size != declaredSize:
		return fmt.Errorf("read input: its size differs from the declared %d bytes", declaredSize)
	}
	return nil
}

// readPrefix reads up to size bytes. Unlike io.ReadFull it keeps the end of the
// input apart from the io.ErrUnexpectedEOF of an interrupted upload.
func readPrefix(reader io.Reader, size int64) ([]byte, error) {
	prefix := make([]byte, 0, size)
	for len(prefix) < cap(prefix) {
		count, err := reader.Read(prefix[len(prefix):cap(prefix)])
		prefix = prefix[:len(prefix)+count]
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return prefix, nil
}

func makeInputSizeError(job *model.Job) error {
	programSize := job.Spec.Program.Size
	if sharedSize := job.Spec.Parameters.ComputeSharedSize(); sharedSize > 0 {
		return fmt.Errorf("%w: program, shared inputs and input may have %d bytes together; the program has %d and the shared inputs have %d",
			ErrTooLarge, model.MaxPayloadSize, programSize, sharedSize)
	}
	return fmt.Errorf("%w: program plus input may have %d bytes, and the program has %d, so the input may have %d",
		ErrTooLarge, model.MaxPayloadSize, programSize, model.MaxPayloadSize-programSize)
}

// getPrefixSize returns how many bytes of an input are buffered in memory. declaredSize is -1 if unknown.
func getPrefixSize(declaredSize int64) int64 {
	if declaredSize < 0 {
		return model.MaxInlineSize
	}
	return min(model.MaxInlineSize, declaredSize)
}
