package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/http"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/protocol/model"
)

// recountWait is how long a request waits for the job that counts a sheet again.
const recountWait = 20 * time.Second

func (s *Server) postQuestions(writer http.ResponseWriter, request request) error {
	query, err := parseStrictQuery(request)
	if err != nil {
		return err
	}
	options, _, err := parseSheetOptions(query)
	recounts, recountErr := parseBoolean(query, "recount")
	if err != nil || recountErr != nil {
		return cmp.Or(err, recountErr)
	}
	content, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	ctx, id := request.Context(), query.Get("sheet")
	file, sent := template.Sheet{Content: content, Day: options.Day, IsDelivery: options.IsDelivery}, client.Sheet{}
	switch {
	case id != "":
		if sent, file, err = s.loadSentFile(ctx, id, content); err != nil {
			return err
		}
	case len(content) == 0 || recounts:
		return newError(client.CodeInvalidRequest, "parameter sheet is missing; it is needed without a file in the body, and with recount")
	case file.Day == "":
		file.Day = s.sheets.GuessToday().Day
	}
	questionnaire, err := s.sheets.Templates.Ask(ctx, file, query["answer"], query["seen"])
	if err == nil && recounts && !questionnaire.HasOpenQuestion() {
		questionnaire.Sheet, err = s.recountSheet(ctx, sent, file.Content)
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, questionnaire)
}

// loadSentFile returns the sheet id and its file, which is content or else the one that the mesh has stored.
func (s *Server) loadSentFile(ctx context.Context, id string, content []byte) (sent client.Sheet, file template.Sheet, err error) {
	if err := model.ValidateJobID(id); err != nil {
		return sent, file, newError(client.CodeInvalidRequest, "parameter sheet: %v", err)
	}
	if sent, err = s.sheets.Get(ctx, id); err != nil {
		return sent, file, err
	}
	job, err := event.NewStore(s.config.Device).ReadJob(ctx, sent.ID, 0)
	if job == nil {
		return sent, file, cmp.Or(err, error(newError(client.CodeNotFound, "no job has the ID %q", sent.ID)))
	}
	file = template.Sheet{Content: content, Day: sent.Day, IsDelivery: sent.IsDelivery}
	if len(content) > 0 {
		if sha256.Sum256(content) != job.Spec.Input.Digest {
			err = newError(client.CodeInvalidRequest, "the file is not the one that was sent as %q; send another file as a correction",
				sent.ID)
		}
		return sent, file, err
	}
	var isStored bool
	if file.Content, isStored, err = s.sheets.Templates.LoadInput(ctx, job.Spec.Input.Digest); err == nil && !isStored {
		err = newError(client.CodeNotFound, "the mesh has not kept the file of %q; add the file",
			sent.ID)
	}
	return sent, file, err
}

// recountSheet sends a sheet's own file as its correction, which gets the current
// answers. It revives no sheet that is out of the sum.
func (s *Server) recountSheet(ctx context.Context, sent client.Sheet, content []byte) (*client.Sheet, error) {
	if sent.State.IsSettled() && sent.State != client.SheetCounted {
		return &sent, nil
	}
	job, err := event.NewStore(s.config.Device).ReadJob(ctx, sent.ID, 0)
	if err != nil {
		return nil, err
	}
	options := client.SheetOptions{Name: sent.Name, Replaces: sent.ID, IsDelivery: sent.IsDelivery, NeedsVerification: job != nil && job.Spec.Parameters.NeedsVerification()}
	result, err := s.sheets.Send(ctx, client.SheetSubmission{SheetOptions: options, Content: content, Wait: recountWait})
	return &result, err
}
