// Package client is the Go client of a Ceres node's HTTP API. Its types are also
// the JSON schema that the node serves.
//
// A job ID has at most one outcome, so every request is safe to repeat, on any
// node. [Client.Submit] and the read methods make one attempt; [Retry] and
// [Client.Run] repeat attempts under the same ID.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"
)

// Names of the files that a running node keeps in its data directory.
const (
	TokenFileName   = "api-token"
	AddressFileName = "api-address"
)

const (
	// maxIdleConnections is high because each waiting submission occupies one
	// connection, and reopening them at a high rate exhausts ephemeral ports.
	maxIdleConnections = 8192
	// idleConnectionTimeout is below the node's, so that the client closes first.
	idleConnectionTimeout = 60 * time.Second
	// maxResponseSize exceeds the largest output and the largest peer list.
	maxResponseSize = 16 << 20
)

// Client talks to one node. It is safe for concurrent use.
type Client struct {
	baseURL       string
	authorization string
	httpClient    *http.Client
	uploads       singleflight.Group
}

// New returns a client of the node at address, which is HOST:PORT or a base URL.
func New(address, token string) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return &Client{
		baseURL:       strings.TrimRight(address, "/"),
		authorization: "Bearer " + token,
		httpClient: &http.Client{Transport: &http.Transport{
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     idleConnectionTimeout,
			DisableCompression:  true,
		}},
	}
}

// Open returns a client of the node that runs on dataDirectory. The error
// matches [os.ErrNotExist] if no node listens there.
func Open(dataDirectory string) (*Client, error) {
	address, err := os.ReadFile(filepath.Join(dataDirectory, AddressFileName))
	if err != nil {
		return nil, fmt.Errorf("no node is running on data directory %s: %w", dataDirectory, err)
	}
	token, err := ReadToken(dataDirectory)
	if err != nil {
		return nil, err
	}
	return New(strings.TrimSpace(string(address)), token), nil
}

// ReadToken returns the API token of the node that uses dataDirectory.
func ReadToken(dataDirectory string) (string, error) {
	token, err := os.ReadFile(filepath.Join(dataDirectory, TokenFileName))
	if err != nil {
		return "", fmt.Errorf("read API token: %w", err)
	}
	return strings.TrimSpace(string(token)), nil
}

// GetBaseURL returns the node's URL, without a trailing slash.
func (c *Client) GetBaseURL() string { return c.baseURL }

// Close closes the idle connections. The client remains usable.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// sendRequest returns the status code and body of a 2xx response, or an error.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header["Authorization"] = []string{c.authorization}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, nil, &ConnectionError{Err: err}
	}
	defer response.Body.Close()
	var content bytes.Buffer
	content.Grow(int(min(max(response.ContentLength, 0), maxResponseSize)) + bytes.MinRead)
	if _, err := content.ReadFrom(io.LimitReader(response.Body, maxResponseSize+1)); err != nil {
		return 0, nil, &ConnectionError{Err: err}
	}
	if content.Len() > maxResponseSize {
		return 0, nil, fmt.Errorf("response to %s %s exceeds %d bytes", method, path, maxResponseSize)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return 0, nil, decodeError(response, content.Bytes())
	}
	return response.StatusCode, content.Bytes(), nil
}

// requestJSON sends a request and decodes the response as a T.
func requestJSON[T any](ctx context.Context, c *Client, method, path string, body []byte) (*T, error) {
	_, content, err := c.sendRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(content, value); err != nil {
		return nil, fmt.Errorf("decode response to %s %s: %w", method, path, err)
	}
	return value, nil
}

// putJSON replaces the resource at path with value.
func putJSON[T any](ctx context.Context, c *Client, path string, value T) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, _, err = c.sendRequest(ctx, http.MethodPut, path, body)
	return err
}
