package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// SharedKind says how jobs use a published file.
type SharedKind string

// The values of SharedKind.
const (
	SharedInput   SharedKind = "input"
	SharedProgram SharedKind = "program"
)

// Content identifies the bytes of a published file.
type Content struct {
	Digest string `json:"digest"` // sha256:HEX
	Size   int    `json:"size"`
}

// SharedRole says what the content of a name must be.
type SharedRole string

// The values of SharedRole.
const (
	RoleData     SharedRole = "data" // any input
	RoleProgram  SharedRole = "program"
	RoleRoads    SharedRole = "roads"
	RoleClosures SharedRole = "closures" // every route gets it
)

// SharedFile is a version of a published name.
type SharedFile struct {
	Name string     `json:"name"`
	Kind SharedKind `json:"kind"`
	Role SharedRole `json:"role"`
	Content
	// CompiledDigest is set if the file is a road network as text. It is the digest of the form that a route reads faster.
	CompiledDigest string `json:"compiled_digest,omitempty"`
	// Version counts from 1. It is 0 in the answer to a repeated publication that a later one has replaced.
	Version int     `json:"version"`
	Origin  *Origin `json:"origin,omitempty"`
	// Notices are set only in the answer to a publication.
	Notices []string `json:"notices,omitempty"`
}

// SharedConflict is a name that both sides of a fork have changed. It has no content until it is published again.
type SharedConflict struct {
	Name     string       `json:"name"`
	Message  string       `json:"message"`
	Versions []SharedFile `json:"versions"`
}

// SharedFileList is the body of GET /v1/shared.
type SharedFileList struct {
	Files     []SharedFile     `json:"files"`
	Conflicts []SharedConflict `json:"conflicts,omitempty"`
}

// MapOptions answer the questions of the check of a map.
type MapOptions struct {
	Ignore []string // KEY or KEY=VALUE: properties that restrict no road
	Closes []string // KEY=VALUE, KEY=* or KEY>NUMBER: properties that close a feature
	Bounds string   // WEST,SOUTH,EAST,NORTH in degrees, or "" for the whole map
}

func (o *MapOptions) makeQuery() url.Values {
	query := url.Values{"ignore": o.Ignore, "closes": o.Closes}
	if o.Bounds != "" {
		query.Set("bbox", o.Bounds)
	}
	return query
}

// Publication is a request to publish a file.
type Publication struct {
	Name     string
	Content  []byte
	FileName string
	// Role is optional. The default is the name's role, or for a new name that of the content.
	Role SharedRole
	MapOptions
	// Replaces has the digests of the contents that the sender has seen under the name, or "none". Any other content makes the request
	// fail with CodeVersionMismatch. The default is what the same token has published or last read through the same node.
	Replaces []string
	// RequestID is a random text. All calls with the same one take effect once, so set it to retry.
	RequestID string
}

// selectRequestID returns a random ID for "", because the transport repeats a request whose connection closes.
func selectRequestID(requestID string) string { return cmp.Or(requestID, rand.Text()) }

// PublishFile stores the content in the mesh as the latest version of the name. Publishing the same content again keeps its version number.
func (c *Client) PublishFile(ctx context.Context, publication Publication) (*SharedFile, error) {
	query := publication.makeQuery()
	query["replaces"] = publication.Replaces
	query.Set("file", publication.FileName)
	query.Set("role", string(publication.Role))
	query.Set("request_id", selectRequestID(publication.RequestID))
	return requestJSON[SharedFile](ctx, c, http.MethodPut, formatSharedPath(publication.Name)+"?"+query.Encode(), publication.Content)
}

// Publish is [Client.PublishFile] with the defaults. To retry it, use [Client.PublishOnce].
func (c *Client) Publish(ctx context.Context, name string, content []byte, fileName string) (*SharedFile, error) {
	return c.PublishOnce(ctx, "", name, content, fileName)
}

// PublishOnce is Publish for which all calls with one requestID take effect once, so that a retry replaces no later version.
func (c *Client) PublishOnce(ctx context.Context, requestID, name string, content []byte, fileName string) (*SharedFile, error) {
	return c.PublishFile(ctx, Publication{Name: name, Content: content, FileName: fileName, RequestID: requestID})
}

// Unpublish removes name. Jobs that were saved with it still run. To retry it, use [Client.UnpublishOnce].
func (c *Client) Unpublish(ctx context.Context, name string) error {
	return c.UnpublishOnce(ctx, "", name)
}

// UnpublishOnce is Unpublish with the RequestID and Replaces of a [Publication]. Without replaces, only a map must have been seen.
func (c *Client) UnpublishOnce(ctx context.Context, requestID, name string, replaces ...string) error {
	query := url.Values{"request_id": {requestID}, "replaces": replaces}
	_, _, err := c.sendRequest(ctx, http.MethodDelete, formatSharedPath(name)+"?"+query.Encode(), nil)
	return err
}

// ListShared returns the files with the given names in that order, or without names all files, sorted by name.
func (c *Client) ListShared(ctx context.Context, names ...string) (*SharedFileList, error) {
	return requestJSON[SharedFileList](ctx, c, http.MethodGet, "/v1/shared?"+url.Values{"name": names}.Encode(), nil)
}

// ReadShared returns the content for a published name or digest.
func (c *Client) ReadShared(ctx context.Context, reference string) ([]byte, error) {
	_, content, err := c.sendRequest(ctx, http.MethodGet, formatSharedPath(reference), nil)
	return content, err
}

// ResolveParameters returns parameters with the present digest in place of each name,
// and the present version in place of ClosuresLatest, so that a repeated submission has the same spec although they change.
func (c *Client) ResolveParameters(ctx context.Context, parameters Parameters) (*Parameters, error) {
	if parameters.usesLatestClosures() {
		closures, err := c.GetClosureVersion(ctx)
		if err != nil {
			return nil, err
		}
		parameters = closures.ResolveRoute(parameters)
	}
	names := slices.DeleteFunc(slices.Clone(parameters.SharedInputs), isDigest)
	if len(names) == 0 {
		return &parameters, nil
	}
	list, err := c.ListShared(ctx, names...)
	if err != nil {
		return nil, err
	}
	if len(list.Files) != len(names) {
		return nil, fmt.Errorf("the node returned %d files for %d names", len(list.Files), len(names))
	}
	parameters.SharedInputs = slices.Clone(parameters.SharedInputs)
	for index, reference := range parameters.SharedInputs {
		if !isDigest(reference) {
			parameters.SharedInputs[index], list.Files = list.Files[0].selectDigest(&parameters), list.Files[1:]
		}
	}
	return &parameters, nil
}

func (f *SharedFile) selectDigest(parameters *Parameters) string {
	if f.CompiledDigest != "" && parameters.AcceptsCompiledRoads() {
		return f.CompiledDigest
	}
	return f.Digest
}

func isDigest(reference string) bool {
	_, isValid := model.ParseDigest(reference)
	return isValid
}

// normalizeReference returns a digest in lower case, and a name unchanged.
func normalizeReference(reference string) string {
	if digest, isValid := model.ParseDigest(reference); isValid {
		return digest.String()
	}
	return reference
}

func normalizeReferences(references []string) []string {
	normalized := make([]string, len(references))
	for index, reference := range references {
		normalized[index] = normalizeReference(reference)
	}
	return normalized
}

func formatSharedPath(reference string) string { return "/v1/shared/" + escapeJobID(reference) }
