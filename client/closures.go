package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// RouteProgram is the built-in program whose jobs get the closures.
const RouteProgram = "route"

// ClosuresVariable is the environment variable that selects the closures of a route. Its value is a version or one of the
// constants below. The node replaces ClosuresLatest, the default, by the version, and adds the closures as the last shared input.
const ClosuresVariable = "CERES_CLOSURES"

// The values of ClosuresVariable that are no digest.
const (
	ClosuresLatest = "latest"
	ClosuresOff    = "off"  // the route ignores the reports and the published closure layers
	ClosuresNone   = "none" // the version while there is no closure
)

// ClosureState says whether routes avoid a closure.
type ClosureState string

// The values of ClosureState.
const (
	ClosureActive ClosureState = "active" // every route avoids it
	ClosureQueued ClosureState = "queued" // only this node's outbox has it
	ClosureEnded  ClosureState = "reopened"
)

// Closure is one report.
type Closure struct {
	ID    string       `json:"id"`
	State ClosureState `json:"state"`
	Note  string       `json:"note,omitempty"`
	// Bounds is west, south, east and north in degrees.
	Bounds []float64 `json:"bbox"`
	// BlockedRoads has the names of the first published roads that it blocked when it was reported.
	BlockedRoads []string `json:"blocked_roads,omitempty"`
	Origin       *Origin  `json:"origin,omitempty"`
	// Notices are set only in the answer to a report.
	Notices []string `json:"notices,omitempty"`
}

// ClosureList is the body of GET /v1/closures.
type ClosureList struct {
	// Version is what a route that is sent now gets as ClosuresVariable. It is empty while Problem stops routes.
	Version string `json:"version,omitempty"`
	Problem string `json:"problem,omitempty"`
	// IsOutdated is set only for the parameter recent, by a node that cannot reach a majority.
	IsOutdated bool `json:"outdated,omitempty"`
	// ReportCount counts the active reports.
	ReportCount int `json:"report_count"`
	// Reports has those, oldest first, and then the ones in this node's outbox.
	Reports []Closure `json:"reports"`
	// Layers are the published files with the role closures.
	Layers []SharedFile `json:"layers"`
	// Roads are the published files with the role roads, so that one lookup resolves a route.
	Roads []SharedFile `json:"roads"`
}

// ResolveRoute returns parameters with the version of l, and with digests in place of the names of l.Roads.
func (l *ClosureList) ResolveRoute(parameters Parameters) Parameters {
	parameters = parameters.WithClosures(l.Version)
	parameters.SharedInputs = slices.Clone(parameters.SharedInputs)
	for _, file := range l.Roads {
		for index, reference := range parameters.SharedInputs {
			if reference == file.Name {
				parameters.SharedInputs[index] = file.selectDigest(&parameters)
			}
		}
	}
	return parameters
}

// ClosureReport is a request to close roads: those in the map Content, or those at Position.
type ClosureReport struct {
	Content  []byte
	FileName string
	MapOptions
	// Position is LATITUDE,LONGITUDE in degrees. With a RadiusMetres of 0 it closes the road there.
	Position     string
	RadiusMetres float64
	Note         string // up to 200 bytes
	// RequestID is a random text. All calls with the same one and equal other fields are one report, so set it to retry.
	RequestID string
	// IsQueued only writes the report to the node's outbox, which needs no majority.
	IsQueued bool
}

// AddClosure reports a closure. It replaces no other.
func (c *Client) AddClosure(ctx context.Context, report ClosureReport) (*Closure, error) {
	query := report.makeQuery()
	for key, value := range map[string]string{
		"file": report.FileName, "position": report.Position, "note": report.Note, "request_id": selectRequestID(report.RequestID),
		"radius": strconv.FormatFloat(report.RadiusMetres, 'g', -1, 64), "queue": strconv.FormatBool(report.IsQueued),
	} {
		query.Set(key, value)
	}
	return requestJSON[Closure](ctx, c, http.MethodPost, "/v1/closures?"+query.Encode(), report.Content)
}

// ListClosures returns the closures that a route gets now.
func (c *Client) ListClosures(ctx context.Context) (*ClosureList, error) {
	return requestJSON[ClosureList](ctx, c, http.MethodGet, "/v1/closures", nil)
}

// GetClosureVersion is ListClosures without the active reports. It fails where that has a Problem.
func (c *Client) GetClosureVersion(ctx context.Context) (*ClosureList, error) {
	return requestJSON[ClosureList](ctx, c, http.MethodGet, "/v1/closures?brief=true", nil)
}

// ReopenClosures ends the reports with ids, and no others. Repeating it is safe.
func (c *Client) ReopenClosures(ctx context.Context, ids ...string) error {
	_, _, err := c.sendRequest(ctx, http.MethodPost, "/v1/closures/reopenings?"+url.Values{"id": ids}.Encode(), nil)
	return err
}

// RebuildClosures computes the closures anew from the reports that the mesh has, after a recovery has lost their index.
func (c *Client) RebuildClosures(ctx context.Context) error {
	_, _, err := c.sendRequest(ctx, http.MethodPost, "/v1/closures/rebuild", nil)
	return err
}

// WithClosures returns a copy of p whose ClosuresVariable has value.
func (p *Parameters) WithClosures(value string) Parameters {
	copied := *p
	copied.Environment = map[string]string{}
	maps.Copy(copied.Environment, p.Environment)
	copied.Environment[ClosuresVariable] = value
	return copied
}

// SelectClosures returns the parameters of a route with the default of ClosuresVariable spelled out.
// [Client.ResolveParameters] then fixes the version, and until then [Parameters.DeriveJobID] returns a random ID.
func (p *Parameters) SelectClosures() Parameters {
	if _, isSet := p.Environment[ClosuresVariable]; isSet {
		return *p
	}
	return p.WithClosures(ClosuresLatest)
}

// AcceptsCompiledRoads reports whether a name of roads stands for its compiled form: p has ClosuresVariable, as the
// parameters of the built-in route do, and none of the answers that apply only to text.
func (p *Parameters) AcceptsCompiledRoads() bool {
	return p.Environment[ClosuresVariable] != "" && !slices.ContainsFunc(p.Arguments, func(argument string) bool {
		return strings.HasPrefix(argument, "--ignore=") || strings.HasPrefix(argument, "--closes=")
	})
}

func (p *Parameters) usesLatestClosures() bool {
	return p.Environment[ClosuresVariable] == ClosuresLatest
}
