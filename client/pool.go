package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxPooledBodySize is the largest body that connectionPool sends. It reads no
	// response before it has written the body, so it would not notice an early refusal.
	maxPooledBodySize = model.MaxInlineSize
	// maxFramingSize allows for the headers and chunk sizes of the largest response.
	maxFramingSize = 1 << 20
	// readBufferSize holds the whole response for a job with a small output.
	readBufferSize = 2 << 10
)

// requestBuffers holds *[]byte, so that an idle connection needs no write buffer.
var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connectionPool sends small idempotent requests over plain HTTP/1.1, on the
// caller's goroutine. http.Transport passes each request through two more
// goroutines, which doubles its CPU time; see journal/throughput.md.
type connectionPool struct {
	address string
	dial    dialFunc
	// headers is the part of every request between the path and the content length.
	headers string

	mutex  sync.Mutex
	idle   []*connection // longest idle first
	reaper *time.Timer   // set while it is scheduled
}

type connection struct {
	net.Conn
	// limiter bounds the bytes of one response, because http.ReadResponse does not bound the headers.
	limiter   io.LimitedReader
	reader    *bufio.Reader
	idleSince time.Time
}

// newConnectionPool returns nil unless baseURL is http://HOST:PORT and it and authorization are valid in a header.
func newConnectionPool(baseURL, authorization string, dial dialFunc) *connectionPool {
	target, err := url.Parse(baseURL)
	if err != nil || baseURL != "http://"+target.Host || target.Port() == "" ||
		!httpguts.ValidHostHeader(target.Host) || !httpguts.ValidHeaderFieldValue(authorization) {
		return nil
	}
	return &connectionPool{
		address: target.Host,
		dial:    dial,
		headers: " HTTP/1.1\r\nHost: " + target.Host + "\r\nAuthorization: " + authorization + "\r\nContent-Length: ",
	}
}

// sendRequest returns the response and its body. The path is already escaped.
func (p *connectionPool) sendRequest(ctx context.Context, method, path string, body []byte) (*http.Response, []byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, nil, &ConnectionError{Err: err}
	}
	if reused := p.takeIdleConnection(); reused != nil {
		response, content, isAnswered, err := p.exchangeMessages(ctx, reused, method, path, body)
		// Nothing watches an idle connection, so the node may have closed this one long ago.
		if isAnswered || ctx.Err() != nil {
			return response, content, err
		}
	}
	socket, err := p.dial(ctx, "tcp", p.address)
	if err != nil {
		return nil, nil, &ConnectionError{Err: err}
	}
	c := &connection{Conn: socket, limiter: io.LimitedReader{R: socket}}
	c.reader = bufio.NewReaderSize(&c.limiter, readBufferSize)
	response, content, _, err := p.exchangeMessages(ctx, c, method, path, body)
	return response, content, err
}

// exchangeMessages runs one request on c, and then releases or closes c. isAnswered reports that a byte arrived.
func (p *connectionPool) exchangeMessages(ctx context.Context, c *connection, method, path string, body []byte) (
	response *http.Response, content []byte, isAnswered bool, err error,
) {
	stopWatchingContext := context.AfterFunc(ctx, func() { _ = c.Close() })
	c.limiter.N = maxResponseSize + maxFramingSize
	if err = p.writeRequest(c, method, path, body); err == nil {
		_, err = c.reader.Peek(1)
	}
	if isAnswered = err == nil; isAnswered {
		response, err = http.ReadResponse(c.reader, nil)
	}
	if err != nil {
		err = &ConnectionError{Err: err}
	} else {
		content, err = readBody(response)
	}
	switch isOpen := stopWatchingContext(); {
	case !isOpen && err != nil:
		err = &ConnectionError{Err: ctx.Err()}
	case isOpen && err == nil && !response.Close && response.StatusCode >= http.StatusOK && c.reader.Buffered() == 0:
		p.releaseConnection(c)
	default:
		_ = c.Close()
	}
	return response, content, isAnswered, err
}

func (p *connectionPool) writeRequest(c *connection, method, path string, body []byte) error {
	buffer, _ := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	request := append(append(append(append((*buffer)[:0], method...), ' '), path...), p.headers...)
	request = strconv.AppendInt(request, int64(len(body)), 10)
	*buffer = append(append(request, "\r\n\r\n"...), body...)
	_, err := c.Write(*buffer)
	return err
}

// takeIdleConnection returns the most recently used connection, so that surplus ones time out, or nil.
func (p *connectionPool) takeIdleConnection() *connection {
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

func (p *connectionPool) releaseConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleConnections {
		_ = c.Close()
		return
	}
	c.idleSince = time.Now()
	p.idle = append(p.idle, c)
	p.scheduleReaperLocked()
}

func (p *connectionPool) scheduleReaperLocked() {
	if p.reaper == nil && len(p.idle) > 0 {
		p.reaper = time.AfterFunc(idleConnectionTimeout-time.Since(p.idle[0].idleSince), func() { p.closeIdleConnections(idleConnectionTimeout) })
	}
}

// closeIdleConnections closes the connections that have been idle for minIdleTime.
func (p *connectionPool) closeIdleConnections(minIdleTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	closedCount := 0
	for ; closedCount < len(p.idle) && time.Since(p.idle[closedCount].idleSince) >= minIdleTime; closedCount++ {
		_ = p.idle[closedCount].Close()
	}
	p.idle = slices.Delete(p.idle, 0, closedCount)
	if p.reaper != nil {
		p.reaper.Stop()
		p.reaper = nil
	}
	p.scheduleReaperLocked()
}
