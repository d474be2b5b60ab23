package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

// trackedJob is what the simulator knows about one job ID.
type trackedJob struct {
	id  string
	key model.JobKey
	// These are set once a client has been told so.
	isSaved, isCommitted bool
	// isGivenUp is set once a recovery may have lost the job. Nothing more is checked of it.
	isGivenUp bool
	// holders are the devices that held the job when the running recovery started.
	holders   []model.DeviceID
	firstSlot *slot   // of the first request
	writes    []write // seen on the network
	// origins has the origin that was answered with each execution.
	origins map[[16]byte]model.Origin
}

// request is a submission or a read that a process has not answered yet.
type request struct {
	job            *trackedJob
	payload        *model.Job // nil for a read
	operationIndex int        // in history.Operations
	listIndex      int        // in process.requests; -1 once answered
	done           func(model.Answer)
}

// createPayload returns a submission of job with a new input of inputSize bytes.
func (s *simulation) createPayload(job *trackedJob, program model.BlobRef, inputSize int) *model.Job {
	payload := &model.Job{ID: job.id, Spec: model.Spec{Program: program, Input: model.BlobRef{Size: uint32(inputSize)}}}
	if !payload.Spec.Input.IsInline() {
		s.random.fillBytes(payload.Spec.Input.Digest[:])
		return payload
	}
	payload.Input = make([]byte, inputSize)
	binary.LittleEndian.PutUint64(payload.Input, s.random.Uint64())
	payload.Spec.Input = model.MakeBlobRef(payload.Input)
	return payload
}

// sendRequest submits payload through p, or reads job if payload is nil. It
// calls done outside every step, with the zero Answer if p stops first. disconnect tells p that the client has gone.
func (s *simulation) sendRequest(p *process, job *trackedJob, payload *model.Job, wait time.Duration, done func(model.Answer)) (disconnect func()) {
	operation := history.Operation{JobID: job.id, Kind: history.KindRead, Node: p.device.slot.index, Start: s.now, End: never}
	if payload != nil {
		operation.Kind, operation.Spec, operation.ExpectedResult = history.KindSubmit, fingerprintSpec(payload.Spec), s.fingerprintExpectedResult(payload.Spec)
		operation.MinRunTime = s.executor.minRunTime
	}
	job.firstSlot = cmp.Or(job.firstSlot, p.device.slot)
	r := &request{job: job, payload: payload, operationIndex: len(s.history.Operations), listIndex: len(p.requests), done: done}
	s.history.Operations, p.requests = append(s.history.Operations, operation), append(p.requests, r)
	var cancel func()
	p.scheduleCallback(time.Microsecond, func() {
		handleAnswer := func(answer model.Answer) {
			p.runExclusively(func() { s.recordAnswer(p, r, answer) })
		}
		if payload == nil {
			p.tracef("%s gets a read of %s (shard %d, wait %v)", p.device.name, job.id, job.key.GetShard(), wait)
			if p.attachment != nil {
				cancel = p.attachment.forwardRequest(wire.ProxyRead, &model.Job{ID: job.id}, wait, handleAnswer)
			} else {
				cancel = p.core.Read(job.id, wait, handleAnswer)
			}
			return
		}
		p.tracef("%s gets a submission of %s (shard %d, spec-%x, wait %v)", p.device.name, job.id, job.key.GetShard(), payload.Spec.Input.Digest[:2], wait)
		for _, ref := range payload.ListBlobs() {
			p.storeBlob(ref)
		}
		submitted := *payload
		submitted.Origin = model.Origin{Device: p.device.id, UnixSeconds: 1 + uint32(r.operationIndex)}
		if p.attachment != nil {
			cancel = p.attachment.forwardRequest(wire.ProxySubmit, &submitted, wait, handleAnswer)
		} else {
			cancel = p.core.Submit(&submitted, wait, handleAnswer)
		}
	})
	return func() { p.scheduleCallback(2*time.Microsecond, func() { cancel() }) }
}

func (s *simulation) recordAnswer(p *process, r *request, answer model.Answer) {
	if r.listIndex < 0 {
		s.fail("second-answer", "%s answers a request for %s twice", p.device.name, r.job.id)
		return
	}
	last := p.requests[len(p.requests)-1]
	p.requests[r.listIndex], last.listIndex = last, r.listIndex
	p.requests, r.listIndex = p.requests[:len(p.requests)-1], -1

	operation := &s.history.Operations[r.operationIndex]
	operation.End, operation.Status = s.now, convertStatus(answer)
	if operation.Status >= history.StatusSaved {
		s.markSaved(r.job)
		operation.ReportedSpec = fingerprintSpec(answer.Spec)
		operation.IsMismatch = operation.Kind == history.KindSubmit && operation.ReportedSpec != operation.Spec
	}
	if receipt := answer.Receipt; receipt != nil {
		operation.Receipt = &history.Receipt{Epoch: uint64(receipt.Epoch), Group: convertDevices(receipt.Group), StoredBy: convertDevices(receipt.ListStoredBy())}
	}
	if operation.Status == history.StatusCommitted {
		if !r.job.isCommitted {
			s.statistics.commitCount++
		}
		r.job.isCommitted = true
		operation.Outcome = fingerprintOutcome(answer.Outcome)
		s.checkOrigin(r.job, &answer)
		s.checkWorker(r.job, &answer)
		s.recordCommittedOutput(r.job, r.payload, &answer)
	}
	s.traceHash = mixHash(s.traceHash, uint64(operation.Status)+binary.LittleEndian.Uint64(operation.Outcome.Whole[:]))
	if s.options.Trace != nil {
		s.tracef("%s ANSWERS %s of %s: %s %s", p.device.name, operation.Kind, r.job.id, operation.Status, s.formatValue(answer))
	}
	s.schedule(time.Microsecond, func() { r.done(answer) })
}

func (s *simulation) checkOrigin(job *trackedJob, answer *model.Answer) {
	if job.origins == nil {
		job.origins = map[[16]byte]model.Origin{}
	}
	if earlier, isKnown := job.origins[answer.Outcome.ExecutionID]; isKnown && earlier != answer.Origin && !job.isGivenUp {
		s.fail("second-origin", "%s has the origin %v, and had %v with the same outcome", job.id, answer.Origin, earlier)
	}
	job.origins[answer.Outcome.ExecutionID] = answer.Origin
}

// abortRequests fails the requests of a process that has stopped.
func (s *simulation) abortRequests(p *process) {
	for _, r := range p.requests {
		s.history.Operations[r.operationIndex].End = s.now
		s.schedule(time.Microsecond, func() { r.done(model.Answer{}) })
	}
}

func convertStatus(answer model.Answer) history.Status {
	switch {
	case answer.State == model.StateCommitted:
		return history.StatusCommitted
	case answer.State == model.StateSaved:
		return history.StatusSaved
	case answer.State == model.StateNotFound:
		return history.StatusNotFound
	case answer.Cause == model.CauseShardBlocked:
		return history.StatusBlocked
	case answer.Cause == model.CauseOverloaded, answer.Cause == model.CauseNoWorker:
		return history.StatusOverloaded
	}
	return history.StatusUnavailable
}

func convertDevices(devices []model.DeviceID) []history.DeviceID {
	converted := make([]history.DeviceID, len(devices))
	for index, id := range devices {
		converted[index] = history.DeviceID(id)
	}
	return converted
}

func fingerprintSpec(spec model.Spec) history.Fingerprint {
	return history.MakeFingerprint(spec.Program.Digest[:], spec.Input.Digest[:], []byte(spec.Parameters))
}

// fingerprintResult omits the last byte of the output's digest, which depends on the worker's architecture.
func fingerprintResult(outcome *model.Outcome) history.Fingerprint {
	status := binary.BigEndian.AppendUint32([]byte{byte(outcome.Limit)}, outcome.ExitCode)
	return history.MakeFingerprint(status, outcome.OutputRef.Digest[:len(model.Digest{})-1], outcome.Output, outcome.Stderr)
}

func fingerprintOutcome(outcome *model.Outcome) history.Outcome {
	result := fingerprintResult(outcome)
	counters := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, outcome.Sequence), outcome.CPUMillis)
	return history.Outcome{Result: result, Whole: history.MakeFingerprint(slices.Concat(result[:], outcome.OutputRef.Digest[:], outcome.Worker[:], outcome.ExecutionID[:], counters))}
}
