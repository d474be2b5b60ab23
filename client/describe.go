package client

import (
	"context"
	"net/http"
)

// Description explains the progress of a job. Only State is proven; the rest is
// what single devices reported, at slightly different times.
type Description struct {
	ID string `json:"id"`
	// State is "committed", "saved", "not_found", or "unknown" if the mesh can prove nothing.
	State string `json:"state"`
	// WaitsFor says what must happen next. It is empty for "committed" and "not_found".
	WaitsFor       string   `json:"waits_for"`
	AwaitedDevices []string `json:"awaited_devices"`
	Worker         string   `json:"worker,omitempty"`  // whose execution was committed
	Failure        string   `json:"failure,omitempty"` // why the committed job did not succeed

	Shard      int    `json:"shard"`
	Epoch      uint64 `json:"epoch"`
	GroupSince uint64 `json:"group_since_epoch"`
	// Devices lists the group, then this node's device and the lease holder if they are outside it.
	Devices []DescribedDevice `json:"devices"`
	Lease   *Lease            `json:"lease,omitempty"`
	// Takeovers, oldest first, are those that the group's running processes remember.
	Takeovers []Takeover `json:"takeovers"`
}

// DescribedDevice is one device's part in a job.
type DescribedDevice struct {
	DeviceID string `json:"device_id"`
	Address  string `json:"address"`
	InGroup  bool   `json:"in_group"`
	Replied  bool   `json:"replied"`
	Voter    bool   `json:"voter"`
	// Record is "none", "accepted", "saved", "done" or "committed".
	Record string `json:"record"`
	// Activity is "none", "waiting", "dispatched", "unplaced", "fetching", "queued", "running" or "committing".
	Activity string `json:"activity"`
	// Phases is set if the device drives the job, or it is among the last 1,024 that the device has driven.
	Phases []Phase `json:"phases,omitempty"`
}

// Lease is the unexpired right to run a job that the most group members report.
type Lease struct {
	Holder          string `json:"holder"`
	Epoch           uint64 `json:"epoch"`
	Round           uint64 `json:"round"`
	GrantedBy       int    `json:"granted_by"`
	RemainingMillis uint32 `json:"remaining_ms"`
}

// Takeover is the passing of a job's lease to another process.
type Takeover struct {
	From string `json:"from"`
	To   string `json:"to"`
	// Lapsed means that From stopped renewing the lease, perhaps during an execution. Otherwise it handed the job over.
	Lapsed    bool   `json:"lapsed"`
	AgeMillis uint64 `json:"age_ms"`
	SeenBy    int    `json:"seen_by"`
}

// DescribeJob explains why a job is not committed yet, or why it ran again. It needs no majority.
func (c *Client) DescribeJob(ctx context.Context, id string) (*Description, error) {
	return requestJSON[Description](ctx, c, http.MethodGet, "/v1/jobs/"+escapeJobID(id)+"/description", nil)
}
