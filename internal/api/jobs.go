package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// putJob derives the job ID if the path has none.
func (s *Server) putJob(writer http.ResponseWriter, request request) error {
	parameters, parametersErr := parseParameters(request)
	wait, waitErr := parseWait(request.query)
	submission := node.Submission{ID: request.jobID, Input: request.Body, InputSize: request.ContentLength, Wait: wait, FileName: request.query.Get("file")}
	err := cmp.Or(parametersErr, waitErr, checkPayloadSize(request.ContentLength))
	if err == nil {
		err = s.resolveNames(request.Context(), &submission, request.query.Get("program"), &parameters)
	}
	if err != nil {
		return err
	}
	if submission.ID == "" {
		input, release, err := s.readBody(request)
		if err != nil {
			return err
		}
		defer release()
		for index := range parameters.SharedInputs { // The environment names a route's closures, which follow them.
			parameters.SharedInputs[index] = submission.Parameters.SharedInputs[index].Digest.String()
		}
		parameters.Environment = submission.Parameters.Environment
		submission.ID, submission.Input = parameters.DeriveJobID(submission.Program.String(), input), bytes.NewReader(input)
	}
	job, err := s.runSubmission(request.Context(), submission, request.query.Get("phases") == "true")
	if err != nil {
		return err
	}
	return writeJSON(writer, getJobStatusCode(job), job)
}

// runSubmission is submitJob, recorded in the activity log and the metrics.
func (s *Server) runSubmission(ctx context.Context, submission node.Submission, includesPhases bool) (*client.Job, error) {
	start := time.Now()
	job, err := s.submitJob(ctx, submission, includesPhases)
	if err != nil {
		s.recordError(err)
		return nil, err
	}
	s.recordSubmission(start, recentSubmission{id: job.ID, fileName: submission.FileName, state: job.State, failure: job.Outcome.DescribeFailure()})
	return job, nil
}

func (s *Server) recordSubmission(start time.Time, submission recentSubmission) {
	submission.time = time.Now()
	submission.latency = submission.time.Sub(start)
	s.activity.recordSubmission(submission)
	s.metrics.submissionSeconds[submission.state].Observe(submission.latency.Seconds())
}

func (s *Server) recordError(err error) {
	if statusCode := statusCodes[convertError(err).Code]; statusCode == http.StatusTooManyRequests || statusCode == http.StatusServiceUnavailable {
		s.activity.recordRefusal(time.Now())
	}
}

func (s *Server) submitJob(ctx context.Context, submission node.Submission, includesPhases bool) (*client.Job, error) {
	submission.AllowsLookup = true
	answer, spec, err := s.config.Device.Submit(ctx, submission)
	if err != nil {
		return nil, err
	}
	// Without a receipt, a 202 would claim more than the node can show (P1).
	if answer.State != model.StateCommitted && (answer.State != model.StateSaved || answer.Receipt == nil) {
		return nil, explainUnavailable(&answer)
	}
	job, err := s.convertAnswer(ctx, submission.ID, &answer)
	switch {
	case err != nil:
		return nil, err
	case answer.Spec != spec && closure.RemoveClosures(answer.Spec) != closure.RemoveClosures(spec):
		existing, submitted := convertSpec(closure.RemoveClosures(answer.Spec)), convertSpec(closure.RemoveClosures(spec))
		return nil, newSpecMismatch(job, submitted, describeParameterDifference(existing.GetParameters(), submitted.GetParameters()))
	case answer.Spec != spec && closure.GetVersion(answer.Spec) != closure.GetVersion(spec):
		return nil, newSpecMismatch(job, convertSpec(spec), "version of the closures, which have changed since")
	case answer.Phases != nil:
		s.metrics.phases.addJob(answer.Phases)
	}
	if includesPhases {
		job.Phases = convertPhases(answer.Phases)
	}
	return job, nil
}

func newSpecMismatch(existing *client.Job, submitted client.Spec, parameterDifference string) error {
	difference, remedy := "input", "correct a sheet with `ceres correct`, and submit any other job under a new ID; "+
		"in sums and merged tables, the ID with /revision-2 appended replaces it"
	if existing.Spec.Program != submitted.Program {
		difference = "program"
	}
	if existing.Spec.InputSHA256 == submitted.InputSHA256 {
		remedy = "the input is the same, so if that program is another release of this one, the job already counts"
	}
	if parameterDifference != "" {
		difference, remedy = parameterDifference, "submit it under a new ID"
	}
	response := newError(client.CodeSpecMismatch, "job ID %q is already %s with a different %s, so this submission was not stored; %s", existing.ID, existing.State, difference, remedy)
	response.Job = existing
	return response
}

// readJob returns an answer that is saved or committed.
func (s *Server) readJob(request request) (*model.Answer, error) {
	wait, err := parseWait(request.query)
	if err != nil {
		return nil, err
	}
	answer, err := s.config.Device.Get(request.Context(), request.jobID, wait)
	switch {
	case err != nil:
		return nil, err
	case answer.State == model.StateNotFound:
		return nil, newError(client.CodeNotFound, "job %q was never saved", request.jobID)
	case answer.State == model.StateUnavailable:
		return nil, explainUnavailable(&answer)
	}
	return &answer, nil
}

func (s *Server) getJob(writer http.ResponseWriter, request request) error {
	answer, err := s.readJob(request)
	if err != nil {
		return err
	}
	return s.writeAnswer(writer, request, answer)
}

func (s *Server) writeAnswer(writer http.ResponseWriter, request request, answer *model.Answer) error {
	job, err := s.convertAnswer(request.Context(), request.jobID, answer)
	if err != nil {
		return err
	}
	return writeJSON(writer, getJobStatusCode(job), job)
}

func getJobStatusCode(job *client.Job) int {
	if job.State == client.StateCommitted {
		return http.StatusOK
	}
	return http.StatusAccepted
}

func (s *Server) getOutput(writer http.ResponseWriter, request request) error {
	answer, err := s.readJob(request)
	if err != nil {
		return err
	}
	if answer.State != model.StateCommitted {
		return s.writeAnswer(writer, request, answer)
	}
	output, err := s.config.Device.OpenOutput(request.Context(), answer)
	if err != nil {
		return err
	}
	defer output.Close()
	outcome, header := answer.Outcome, writer.Header()
	header.Set(client.HeaderKind, string(classifyOutcome(outcome)))
	header.Set(client.HeaderExitCode, strconv.FormatUint(uint64(outcome.ExitCode), 10))
	if outcome.Limit != model.LimitNone {
		header.Set(client.HeaderLimit, outcome.Limit.String())
	}
	writeBytes(writer, output, outcome.OutputRef.Size)
	return nil
}

// convertAnswer returns the JSON form of a saved or committed answer. If it
// cannot fetch an output that the outcome embeds it fails, because omitting the
// output would make two reads differ (P2).
func (s *Server) convertAnswer(ctx context.Context, id string, answer *model.Answer) (*client.Job, error) {
	job := &client.Job{ID: id, State: client.StateSaved, Spec: convertSpec(answer.Spec), Origin: convertOrigin(answer.Origin)}
	if answer.State != model.StateCommitted {
		if receipt := answer.Receipt; receipt != nil {
			job.Receipt = &client.Receipt{Epoch: uint64(receipt.Epoch), Group: formatDeviceIDs(receipt.Group), StoredBy: formatDeviceIDs(receipt.ListStoredBy())}
		}
		return job, nil
	}
	output := answer.Outcome.Output
	if ref := answer.Outcome.OutputRef; !ref.IsInline() && ref.Size <= client.MaxEmbeddedOutputSize {
		reader, err := s.config.Device.OpenOutput(ctx, answer)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		output, err = io.ReadAll(reader)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", node.ErrOutputUnavailable, err)
		}
	}
	job.State, job.Outcome = client.StateCommitted, convertOutcome(answer.Outcome, output)
	return job, nil
}
