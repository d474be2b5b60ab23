package api

import (
	"errors"
	"io"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/outbox"
)

// maxOutboxRequests bounds the outbox requests that read a body at once; further ones wait.
const maxOutboxRequests = 4

func convertOutboxEntry(entry outbox.Entry) client.OutboxEntry {
	converted := client.OutboxEntry{ID: entry.ID, State: client.StateQueued, Spec: convertSpec(entry.Spec), Reason: entry.Rejection}
	if entry.Rejection != "" {
		converted.State = client.StateRejected
	}
	return converted
}

func (s *Server) putOutboxEntry(writer http.ResponseWriter, request request) error {
	program, err := parseProgramDigest(request.query)
	if err != nil {
		return err
	}
	if err := checkPayloadSize(request.ContentLength); err != nil {
		return err
	}
	select {
	case s.outboxSlots <- struct{}{}:
		defer func() { <-s.outboxSlots }()
	case <-request.Context().Done():
		return request.Context().Err()
	}
	input, err := io.ReadAll(io.LimitReader(request.Body, model.MaxPayloadSize+1))
	if err != nil {
		return err
	}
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
