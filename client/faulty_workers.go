package client

import (
	"context"
	"net/http"
)

// FaultyWorker is a device whose result two other devices have refuted. It gets no jobs until [Client.ReinstateWorker].
type FaultyWorker struct {
	DeviceID string `json:"device_id"`
	// JobID is that of the refuted result, which may have committed. [ListOptions.Worker] finds the device's other jobs.
	JobID string `json:"job_id"`
}

// ReinstateWorker lets a device of [Status.FaultyWorkers] run jobs again, after its repair. It has no effect on any other device.
func (c *Client) ReinstateWorker(ctx context.Context, deviceID string) error {
	_, _, err := c.sendRequest(ctx, http.MethodDelete, "/v1/faulty-workers/"+escapeJobID(deviceID), nil)
	return err
}
