package client

import (
	"context"
	"net/http"
	"net/url"
)

// PhotoPosition is in WGS 84 degrees.
type PhotoPosition struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

// PhotoScores is the part of the output of triage that ranks and places a photo.
type PhotoScores struct {
	// WaterFraction is nil for a greyscale or blurred photo. The latter has UnreliableWaterFraction.
	WaterFraction           *float64       `json:"water_fraction,omitempty"`
	UnreliableWaterFraction *float64       `json:"unreliable_water_fraction,omitempty"`
	Blur                    float64        `json:"blur"`
	Position                *PhotoPosition `json:"position,omitempty"`
	Warning                 string         `json:"warning,omitempty"`
}

// Photo is a job of triage that has succeeded. Its output also has a thumbnail.
type Photo struct {
	ID     string      `json:"id"`
	Origin *Origin     `json:"origin,omitempty"`
	Scores PhotoScores `json:"scores"`
}

// PhotoList is the body of GET /v1/photos.
type PhotoList struct {
	// Version changes with Photos.
	Version string  `json:"version"`
	Photos  []Photo `json:"photos"`
	// PendingCount jobs have no scores yet, and FailedCount will have none.
	PendingCount int `json:"pending_count"`
	FailedCount  int `json:"failed_count"`
	// FailedShardCount shards have not answered, so photos may be missing.
	FailedShardCount int `json:"failed_shard_count"`
}

// ListPhotos returns the photos whose job IDs start with prefix, as of a few seconds ago.
func (c *Client) ListPhotos(ctx context.Context, prefix string) (*PhotoList, error) {
	return requestJSON[PhotoList](ctx, c, http.MethodGet, "/v1/photos?prefix="+url.QueryEscape(prefix), nil)
}
