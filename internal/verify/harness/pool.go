package harness

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxPooledBodySize is the largest body that connectionPool sends. It reads no
	// response before it has written the body, so it would not notice an early refusal.
	maxPooledBodySize = model.MaxInlineSize
	// maxResponseSize exceeds the largest response that package client accepts, with its headers.
	maxResponseSize = 17 << 20
	// readBufferSize holds the whole response for a job with a small output.
	readBufferSize = 2 << 10
)

// requestBuffers holds *bytes.Buffer, so that an idle connection needs no write buffer.
var requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// withConnectionPool is the option of the clients that generate load.
var withConnectionPool = client.WithRoundTripper(func(base *http.Transport) http.RoundTripper { return &connectionPool{base: base} })

// connectionPool sends small idempotent requests to one node over plain HTTP/1.1, on the caller's
// goroutine. http.Transport passes each request through two more goroutines, which takes
// CPU time from a mesh on the same cores; see journal/throughput.md.
type connectionPool struct {
	base *http.Transport // sends all other requests

	mutex sync.Mutex
	idle  []*pooledConnection // longest idle first
}

type pooledConnection struct {
	net.Conn
	// limiter bounds the bytes of one response, because http.ReadResponse does not bound the headers.
	limiter   io.LimitedReader
	reader    *bufio.Reader
	idleSince time.Time
}

func (p *connectionPool) RoundTrip(request *http.Request) (*http.Response, error) {
	isIdempotent := request.Method == http.MethodGet || request.Method == http.MethodPut
	if !isIdempotent || request.ContentLength > maxPooledBodySize || request.URL.Scheme != "http" || request.URL.Port() == "" ||
		!httpguts.ValidHeaderFieldValue(request.Header.Get("Authorization")) {
		return p.base.RoundTrip(request)
	}
	ctx := request.Context()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	message, _ := requestBuffers.Get().(*bytes.Buffer)
	defer requestBuffers.Put(message)
	encodeRequest(message, request)
	reused := p.takeIdleConnection()
	if reused != nil {
		response, isAnswered, err := p.exchangeMessages(ctx, reused, message.Bytes())
		// Nothing watches an idle connection, so the node may have closed this one long ago.
		if isAnswered || ctx.Err() != nil {
			return response, err
		}
	}
	socket, err := p.base.DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	c := &pooledConnection{Conn: socket, limiter: io.LimitedReader{R: socket}}
	c.reader = bufio.NewReaderSize(&c.limiter, readBufferSize)
	response, _, err := p.exchangeMessages(ctx, c, message.Bytes())
	return response, err
}

// encodeRequest replaces the content of message with a request of package client, whose body is in memory.
func encodeRequest(message *bytes.Buffer, request *http.Request) {
	message.Reset()
	for _, part := range [...]string{
		request.Method, " ", request.URL.RequestURI(), " HTTP/1.1\r\nHost: ", request.URL.Host,
		"\r\nAuthorization: ", request.Header.Get("Authorization"), "\r\nContent-Length: ", strconv.FormatInt(request.ContentLength, 10), "\r\n\r\n",
	} {
		message.WriteString(part)
	}
	if request.Body != nil {
		_, _ = io.Copy(message, request.Body)
	}
}

// exchangeMessages runs one request on c, and then releases or closes c. isAnswered reports that a byte arrived.
func (p *connectionPool) exchangeMessages(ctx context.Context, c *pooledConnection, message []byte) (response *http.Response, isAnswered bool, err error) {
	stopWatchingContext := context.AfterFunc(ctx, func() { _ = c.Close() })
	c.limiter.N = maxResponseSize
	_, err = c.Write(message)
	if err == nil {
		_, err = c.reader.Peek(1)
	}
	isAnswered = err == nil
	if isAnswered {
		response, err = readWholeResponse(c.reader)
	}
	isOpen := stopWatchingContext()
	switch {
	case !isOpen && err != nil:
		err = ctx.Err()
	case isOpen && err == nil && !response.Close && response.StatusCode >= http.StatusOK && c.reader.Buffered() == 0:
		p.releaseConnection(c)
	default:
		_ = c.Close()
	}
	return response, isAnswered, err
}

func readWholeResponse(reader *bufio.Reader) (*http.Response, error) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, readBufferSize)+bytes.MinRead))
	_, err = content.ReadFrom(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(content)
	return response, nil
}

// takeIdleConnection returns the most recently used connection, so that surplus ones time out, or nil.
func (p *connectionPool) takeIdleConnection() *pooledConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	c := p.idle[last]
	p.idle = slices.Delete(p.idle, last, last+1)
	return c
}

func (p *connectionPool) releaseConnection(c *pooledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.idleSince = time.Now()
	p.idle = append(p.idle, c)
	for len(p.idle) > p.base.MaxIdleConnsPerHost || c.idleSince.Sub(p.idle[0].idleSince) > p.base.IdleConnTimeout {
		_ = p.idle[0].Close()
		p.idle = p.idle[1:]
	}
}

// CloseIdleConnections is called by http.Client.
func (p *connectionPool) CloseIdleConnections() {
	p.base.CloseIdleConnections()
	for c := p.takeIdleConnection(); c != nil; c = p.takeIdleConnection() {
		_ = c.Close()
	}
}
