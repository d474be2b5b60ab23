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
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	fastjson "github.com/segmentio/encoding/json"
	"golang.org/x/sync/singleflight"
)

// Names of the files that a running node keeps in its data directory.
const (
	TokenFileName   = "api-token"
	AddressFileName = "api-address"
)

const (
	// maxIdleConnections is high because each waiting PUT or GET occupies one
	// connection, and reopening them at a high rate exhausts ephemeral ports.
	maxIdleConnections = 8192
	// idleConnectionTimeout is below the node's, so that the client closes first.
	idleConnectionTimeout = 60 * time.Second
	// maxResponseSize exceeds the largest output and the largest peer list.
	maxResponseSize = 16 << 20
)

// Client talks to one node. It is safe for concurrent use.
type Client struct {
	baseURL    string
	token      atomic.Pointer[string] // For [Open], the one that the node has last proved.
	httpClient *http.Client
	uploads    singleflight.Group
	stream     atomic.Pointer[jobStream] // the latest one, or nil
	// submissionCount is the number of submissions in progress that a job stream could carry.
	submissionCount atomic.Int32
}

// Option changes how a [Client] sends its requests.
type Option func(httpClient *http.Client, base *http.Transport)

// WithRoundTripper sends all requests through the result of wrap, which receives the client's own transport.
func WithRoundTripper(wrap func(base *http.Transport) http.RoundTripper) Option {
	return func(httpClient *http.Client, base *http.Transport) { httpClient.Transport = wrap(base) }
}

// New returns a client of the node at address, which is HOST:PORT or a base URL.
// It sends token to any server there, which may be a tunnel or a proxy. Across a network, use [NewPinned].
func New(address, token string, options ...Option) *Client {
	return newClient(address, token, newDialer().DialContext, options)
}

func newClient(address, token string, dial dialFunc, options []Option) *Client {
	transport := &http.Transport{
		DialContext:         dial,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleConnectionTimeout,
		DisableCompression:  true,
	}
	httpClient := &http.Client{Transport: transport}
	for _, option := range options {
		option(httpClient, transport)
	}
	c := &Client{baseURL: makeBaseURL("http", address), httpClient: httpClient}
	c.token.Store(&token)
	return c
}

// makeBaseURL converts HOST:PORT to a URL, in which the % before an IPv6 zone is escaped. A URL keeps its own scheme.
func makeBaseURL(scheme, address string) string {
	if !strings.Contains(address, "://") {
		if host, rest, isIPv6 := strings.Cut(address, "]"); isIPv6 {
			address = strings.Replace(host, "%", "%25", 1) + "]" + rest
		}
		address = scheme + "://" + address
	}
	return strings.TrimRight(address, "/")
}

// Open returns a client of the node that runs on dataDirectory. The error
// matches [os.ErrNotExist] if no node listens there. The address file outlives a
// crash, so the server must prove on each connection that it has the token already.
// The client outlasts restarts of the node, also on another port or with a new token.
func Open(dataDirectory string, options ...Option) (*Client, error) {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	address, err := readAddress(dataDirectory)
	if err != nil {
		return nil, err
	}
	token, err := ReadToken(dataDirectory)
	if err != nil {
		return nil, err
	}
	var c *Client
	dialNode := func(ctx context.Context, network, _ string) (net.Conn, error) {
		currentAddress, err := readAddress(dataDirectory)
		if err != nil {
			currentAddress = address
		}
		currentToken, err := ReadToken(dataDirectory)
		if err != nil {
			return nil, err
		}
		connection, err := makeVerifyingDialer(currentToken)(ctx, network, currentAddress)
		if err == nil {
			c.token.Store(&currentToken)
		}
		return connection, err
	}
	c = newClient(address, token, dialNode, options)
	return c, nil
}

func readAddress(dataDirectory string) (string, error) {
	address, err := os.ReadFile(filepath.Join(dataDirectory, AddressFileName))
	if err != nil {
		return "", fmt.Errorf("no node is running on data directory %s: %w", dataDirectory, err)
	}
	return strings.TrimSpace(string(address)), nil
}

// ReadToken returns the API token of the node that uses dataDirectory.
func ReadToken(dataDirectory string) (string, error) {
	token, err := os.ReadFile(filepath.Join(dataDirectory, TokenFileName))
	if err != nil {
		return "", fmt.Errorf("read API token: %w", err)
	}
	return strings.TrimSpace(string(token)), nil
}

// GetBaseURL returns the node's URL at the client's creation, without a trailing slash.
func (c *Client) GetBaseURL() string { return c.baseURL }

// Close closes the idle connections. The client remains usable.
func (c *Client) Close() {
	c.httpClient.CloseIdleConnections()
	if stream := c.stream.Load(); stream != nil {
		stream.drainCalls()
	}
}

// sendRequest returns the status code and body of a 2xx response, or an error.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) (int, []byte, error) {
	response, err := c.openResponse(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err := readBody(response)
	if err != nil {
		return 0, nil, err
	}
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusMultipleChoices {
		return 0, nil, decodeError(c.baseURL, response, content)
	}
	return response.StatusCode, content, nil
}

// openResponse returns a response of any status, whose body the caller closes.
func (c *Client) openResponse(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, err
	}
	if timer, hasTimer := ctx.Value(uploadTimerKey{}).(*time.Timer); hasTimer && request.ContentLength > 0 {
		request.Body = timerResettingBody{request.Body, timer}
	}
	token := *c.token.Load()
	request.Header["Authorization"] = []string{"Bearer " + token}
	if method == http.MethodPut {
		// This sends no header. It lets http.Transport repeat the request if the node has closed the idle connection.
		request.Header["Idempotency-Key"] = nil
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, classifyTransportError(err)
	}
	if response.StatusCode != http.StatusUnauthorized || *c.token.Load() == token {
		return response, nil
	}
	// The dialer has read a new token after the header was set.
	_ = response.Body.Close()
	if request.GetBody != nil {
		if body, err = request.GetBody(); err != nil {
			return nil, err
		}
	} else if body != nil {
		return nil, &ConnectionError{Err: fmt.Errorf("%s %s: the node's API token has changed", method, path)}
	}
	return c.openResponse(ctx, method, path, body)
}

// readBody reads the body of response to its end, or fails.
func readBody(response *http.Response) (content []byte, err error) {
	if size := response.ContentLength; size >= 0 && size <= maxResponseSize {
		content = make([]byte, size)
		_, err = io.ReadFull(response.Body, content)
	} else {
		content, err = io.ReadAll(io.LimitReader(response.Body, maxResponseSize+1))
	}
	if err != nil {
		return nil, &ConnectionError{Err: err}
	}
	if len(content) > maxResponseSize {
		return nil, fmt.Errorf("response body exceeds %d bytes", maxResponseSize)
	}
	return content, nil
}

// requestJSON sends a request and decodes the response as a T.
func requestJSON[T any](ctx context.Context, c *Client, method, path string, body []byte) (*T, error) {
	_, content, err := c.sendRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	value := new(T)
	// encoding/json takes five times as long; see journal/throughput.md.
	if err := fastjson.Unmarshal(content, value); err != nil {
		return nil, fmt.Errorf("decode response to %s %s: %w", method, path, err)
	}
	return value, nil
}

// getLargeJSON is requestJSON for a response that is exempt from maxResponseSize.
func getLargeJSON[T any](ctx context.Context, c *Client, path string) (*T, error) {
	response, err := c.openResponse(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		content, err := readBody(response)
		if err != nil {
			return nil, err
		}
		return nil, decodeError(c.baseURL, response, content)
	}
	value := new(T)
	if err := json.NewDecoder(response.Body).Decode(value); err != nil {
		return nil, &ConnectionError{Err: fmt.Errorf("decode response to GET %s: %w", path, err)}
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
