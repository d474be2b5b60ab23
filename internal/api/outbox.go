package api

import (
	"cmp"
	"errors"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/outbox"
)

func convertOutboxEntry(entry outbox.Entry) client.OutboxEntry {
	converted := client.OutboxEntry{ID: entry.ID, State: client.StateQueued, Spec: convertSpec(entry.Spec), Reason: cmp.Or(entry.Rejection, entry.Failure)}
	if entry.Sheet != nil {
		converted.Sheet = new(entry.Sheet.GetOptions())
	}
	converted.Spec.Arguments, converted.Spec.Environment = entry.Parameters.Arguments, entry.Parameters.Environment
	converted.SharedInputs, converted.FileName = entry.Parameters.SharedInputs, entry.FileName
	if entry.Rejection != "" {
		converted.State = client.StateRejected
	}
	return converted
}

// putOutboxEntry derives the job ID if the path has none.
func (s *Server) putOutboxEntry(writer http.ResponseWriter, request request) error {
	parameters, err := parseParameters(request)
	if err != nil {
		return err
	}
	isDelayed, err := parseBoolean(request.query, "delayed")
	if err != nil {
		return err
	}
	program, err := s.shared.ResolveProgram(request.Context(), request.query.Get("program"))
	if err != nil {
		return err
	}
	input, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	if closure.IsRoute(program) {
		parameters = parameters.SelectClosures()
	}
	job := outbox.Job{ID: request.jobID, Program: program, Input: input, Parameters: parameters, FileName: node.TrimFileName(request.query.Get("file")), IsDelayed: isDelayed}
	job.RequestID = request.query.Get("request_id")
	if job.ID == "" {
		job.ID = parameters.DeriveJobID(program.String(), input)
	}
	entry, err := addToOutbox(s, func() (outbox.Entry, error) {
		if sheet.IsResolverInput(job.ID, program.String()) {
			if err := s.sheets.CheckMayQueue(request.Context()); err != nil {
				return outbox.Entry{}, err
			}
		}
		return s.config.Outbox.Add(job)
	})
	if errors.Is(err, outbox.ErrSpecMismatch) {
		existing := convertOutboxEntry(entry)
		return newSpecMismatch(&client.Job{ID: existing.ID, State: existing.State, Spec: existing.Spec}, client.Spec{Program: program.String()}, describeParameterDifference(entry.Parameters, parameters))
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusCreated, convertOutboxEntry(entry))
}

func (s *Server) getOutbox(writer http.ResponseWriter, _ request) error {
	entries := []client.OutboxEntry{}
	for _, entry := range s.config.Outbox.List() {
		entries = append(entries, convertOutboxEntry(entry))
	}
	return writeJSON(writer, http.StatusOK, client.Outbox{Entries: entries})
}

func (s *Server) deleteOutboxEntry(writer http.ResponseWriter, request request) error {
	if err := s.config.Outbox.Remove(request.jobID); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
