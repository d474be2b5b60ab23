package client

import (
	"context"
	"net/http"
)

// Overview is the whole mesh as one node knows it, without asking any other.
type Overview struct {
	Sites []SiteOverview `json:"sites"` // those with the most lost devices first
	// LostDevices are the latest 20 that left or were evicted in the last hour and have not returned, newest first.
	LostDevices []LostDevice `json:"lost_devices"`
	// SampledShare is the share of all job IDs that the node stores. A sampled figure divided by it estimates the mesh's.
	SampledShare float64 `json:"sampled_share"`
	// SampledCommits counts the jobs that have committed there. Two readings and their UptimeMillis give a rate.
	SampledCommits uint64 `json:"sampled_commits"`
	SampledBacklog int    `json:"sampled_backlog"` // saved jobs without an outcome
	UptimeMillis   int64  `json:"uptime_ms"`
}

// SiteOverview describes the devices with one --site label or, without a label, in one subnet.
type SiteOverview struct {
	Address      string `json:"address"`               // the host of one of them
	DeviceName   string `json:"device_name,omitempty"` // the first of their names in byte order
	PresentCount int    `json:"present_count"`
	LostCount    int    `json:"lost_count"` // in the last hour
	Workers      int    `json:"workers"`
	Self         bool   `json:"self"`
}

// LostDevice is a device that is no longer present.
type LostDevice struct {
	DeviceID   string `json:"device_id"`
	DeviceName string `json:"device_name,omitempty"`
	Address    string `json:"address"`
	AgeSeconds int64  `json:"age_s"`
}

// GetOverview returns the mesh's sites, lost devices and load.
func (c *Client) GetOverview(ctx context.Context) (*Overview, error) {
	return requestJSON[Overview](ctx, c, http.MethodGet, "/v1/overview", nil)
}
