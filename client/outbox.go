package client

import (
	"context"
	"net/http"
)

// OutboxEntry is a job that only one device stores. It is not saved.
type OutboxEntry struct {
	ID string `json:"id"`
	// State is StateQueued, or StateRejected if the job can never be saved.
	State  State  `json:"state"`
	Spec   Spec   `json:"spec"`
	Reason string `json:"reason,omitempty"` // of the rejection, or of the device's own failure to submit a queued entry
	// SharedInputs are the names and digests that the node resolves before it first submits the job.
	SharedInputs []string `json:"shared,omitempty"`
	FileName     string   `json:"file,omitempty"`
	// Sheet is set for an entry of [Client.EnqueueSheet]. Such an entry stays until its sheet is settled.
	Sheet *SheetOptions `json:"sheet,omitempty"`
}

// Outbox lists a device's outbox entries, sorted by ID.
type Outbox struct {
	Entries []OutboxEntry `json:"entries"`
}

// Enqueue writes the job to the node's disk. The node submits it as soon as the
// mesh is available, also after a restart. It ignores submission.Wait.
func (c *Client) Enqueue(ctx context.Context, submission Submission) (*OutboxEntry, error) {
	var err error
	submission.Program, err = c.resolveProgram(ctx, submission.Program)
	if err != nil {
		return nil, err
	}
	return sendWithProgram(ctx, c, submission.Program, func() (*OutboxEntry, error) {
		return putSubmission[OutboxEntry](ctx, c, "/v1/outbox/", &submission)
	})
}

// GetOutbox returns the entries that the node has not been able to save.
func (c *Client) GetOutbox(ctx context.Context) (*Outbox, error) {
	return getLargeJSON[Outbox](ctx, c, "/v1/outbox")
}

// RemoveOutboxEntry stops the node from submitting the job. An earlier attempt
// may already have saved it.
func (c *Client) RemoveOutboxEntry(ctx context.Context, id string) error {
	_, _, err := c.sendRequest(ctx, http.MethodDelete, "/v1/outbox/"+escapeJobID(id), nil)
	return err
}
