package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// SignIn admits a browser to a node's web page.
type SignIn struct {
	URL string `json:"url"` // carries Token in its fragment
	// Token is a guest token: it submits and reads jobs, and changes no setting.
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
	// Loopback reports that only a browser on the node's own device can open URL.
	Loopback bool   `json:"loopback"`
	QRCode   []byte `json:"qr_png"` // URL as a PNG image
	// CertificateSHA256 identifies the self-signed certificate of an HTTPS URL.
	CertificateSHA256 string `json:"certificate_sha256,omitempty"`
}

// Activity describes the recent submissions to one node.
type Activity struct {
	Recent  []RecentSubmission `json:"recent"`  // newest first
	Seconds []ActivitySample   `json:"seconds"` // one per completed second, oldest first
}

// RecentSubmission is a submission that the node answered as saved or committed.
type RecentSubmission struct {
	ID            string  `json:"id"`
	State         State   `json:"state"`
	AgeSeconds    int64   `json:"age_s"`
	LatencyMillis float64 `json:"latency_ms"`
	FileName      string  `json:"file,omitempty"`
	// Failure is the whole reason why the job is not counted, if that was known at the time of the answer.
	Failure string `json:"failure,omitempty"`
}

// ActivitySample summarizes the submissions that were answered in one second.
// The percentiles cover the accepted ones, and are at most 19% too high.
type ActivitySample struct {
	Accepted  int     `json:"accepted"`
	Refused   int     `json:"refused"` // with status 429 or 503
	P50Millis float64 `json:"p50_ms"`
	P99Millis float64 `json:"p99_ms"`
}

// CreateSignIn returns a link to the web page that is valid for lifetime.
func (c *Client) CreateSignIn(ctx context.Context, lifetime time.Duration) (*SignIn, error) {
	return requestJSON[SignIn](ctx, c, http.MethodPost, "/v1/sign-ins?lifetime="+url.QueryEscape(lifetime.String()), nil)
}

// GetActivity returns the node's recent submissions, throughput and latency.
func (c *Client) GetActivity(ctx context.Context) (*Activity, error) {
	return requestJSON[Activity](ctx, c, http.MethodGet, "/v1/activity", nil)
}
