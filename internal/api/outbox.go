package api

import (
	"errors"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/outbox"
)

func convertOutboxEntry(entry outbox.Entry) client.OutboxEntry {
	converted := client.OutboxEntry{ID: entry.ID, State: client.StateQueued, Spec: convertSpec(entry.Spec), Reason: entry.Rejection, Sheet: entry.Sheet}
	if entry.Rejection != "" {
		converted.State = client.StateRejected
	}
	return converted
}

func (s *Server) putOutboxEntry(writer http.ResponseWriter, request request) error {
	program, input, release, err := s.readProgramAndInput(request)
	if err != nil {
		return err
	}
	defer release()
	entry, err := s.config.Outbox.Add(request.jobID, program, input)
	if errors.Is(err, outbox.ErrSpecMismatch) {
		existing := convertOutboxEntry(entry)
		return newSpecMismatch(&client.Job{ID: existing.ID, State: existing.State, Spec: existing.Spec}, client.Spec{Program: program.String()})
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
