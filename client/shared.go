package client

import (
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

// SharedFile is the latest version of a published name.
type SharedFile struct {
	Name string     `json:"name"`
	Kind SharedKind `json:"kind"`
	Content
	Version int `json:"version"` // counts from 1
	// Origin is nil until the job that records the version has committed.
	Origin *Origin `json:"origin,omitempty"`
}

// SharedFileList is the body of GET /v1/shared.
type SharedFileList struct {
	Files []SharedFile `json:"files"`
}

// Publish stores content in the mesh as the latest version of name. A WebAssembly module
// becomes a program, and anything else an input. Publishing the same content again changes nothing.
// To retry it, use [Client.PublishOnce].
func (c *Client) Publish(ctx context.Context, name string, content []byte, fileName string) (*SharedFile, error) {
	return c.PublishOnce(ctx, rand.Text(), name, content, fileName)
}

// PublishOnce is Publish for which all calls with one requestID take effect once, so that a retry replaces no later version.
func (c *Client) PublishOnce(ctx context.Context, requestID, name string, content []byte, fileName string) (*SharedFile, error) {
	query := url.Values{"file": {fileName}, "request_id": {requestID}}
	return requestJSON[SharedFile](ctx, c, http.MethodPut, formatSharedPath(name)+"?"+query.Encode(), content)
}

// Unpublish removes name. Jobs that were saved with it still run. To retry it, use [Client.UnpublishOnce].
func (c *Client) Unpublish(ctx context.Context, name string) error {
	return c.UnpublishOnce(ctx, "", name)
}

// UnpublishOnce is Unpublish with the requestID of [Client.PublishOnce].
func (c *Client) UnpublishOnce(ctx context.Context, requestID, name string) error {
	_, _, err := c.sendRequest(ctx, http.MethodDelete, formatSharedPath(name)+"?request_id="+url.QueryEscape(requestID), nil)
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
// so that a repeated submission has the same spec although the name is published again.
func (c *Client) ResolveParameters(ctx context.Context, parameters Parameters) (*Parameters, error) {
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
			parameters.SharedInputs[index], list.Files = list.Files[0].Digest, list.Files[1:]
		}
	}
	return &parameters, nil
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
