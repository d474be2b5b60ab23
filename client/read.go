package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"time"
)

// GetJob returns the job, after waiting at most wait for its commit. The error
// matches [CodeNotFound] only if the job was never saved, or a recovery gave it up, or only an unmerged fork has it.
func (c *Client) GetJob(ctx context.Context, id string, wait time.Duration) (*Job, error) {
	return requestJSON[Job](ctx, c, http.MethodGet, "/v1/jobs/"+escapeJobID(id)+"?"+formatWait(wait), nil)
}

// GetOutput returns the committed output, or [ErrPending] after waiting for wait.
func (c *Client) GetOutput(ctx context.Context, id string, wait time.Duration) ([]byte, error) {
	statusCode, output, err := c.sendRequest(ctx, http.MethodGet, "/v1/jobs/"+escapeJobID(id)+"/output?"+formatWait(wait), nil)
	if statusCode == http.StatusAccepted {
		return nil, ErrPending
	}
	return output, err
}

// ReadOutput returns the output of job, verified against the outcome's digest.
// It sends a request only if the outcome does not embed the output.
func (c *Client) ReadOutput(ctx context.Context, job *Job) ([]byte, error) {
	if job.Outcome == nil {
		return nil, ErrPending
	}
	output := job.Outcome.Output
	if len(output) != job.Outcome.OutputSize {
		var err error
		output, err = c.GetOutput(ctx, job.ID, 0)
		if err != nil {
			return nil, err
		}
	}
	if digest := sha256.Sum256(output); hex.EncodeToString(digest[:]) != job.Outcome.OutputSHA256 {
		return nil, fmt.Errorf("output of job %q has SHA-256 %x; expected %s", job.ID, digest, job.Outcome.OutputSHA256)
	}
	return output, nil
}
