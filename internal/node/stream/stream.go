// Package stream carries datagrams over WebSockets, for networks that block UDP.
//
// A stream stands for the address of its other end, and each binary message is one datagram. The datagrams
// are sealed already, so a stream uses no TLS and proves nothing. Its owner confirms it once a datagram on it
// was authentic, and an unconfirmed one is closed after a few seconds.
//
// A device accepts 128 streams and dials 3. Each queues at most 128 datagrams, and drops bulk ones from 32.
package stream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/net/netutil"
)

const (
	urlPath = "/ceres"

	maxAcceptedCount = 128
	maxDialedCount   = 3
	// A dial follows the previous one after dialInterval, and one to the same address after redialInterval.
	dialInterval, redialInterval = 500 * time.Millisecond, 5 * time.Second
	// setupTimeout bounds a dial, the HTTP request, and the wait for the first confirmation.
	setupTimeout = 5 * time.Second
	// idleTimeout exceeds the time between two keepalives of a link, or of an attached device.
	idleTimeout = 30 * time.Second

	maxQueueLength, maxBulkQueueLength = 128, 32
	// sendBufferSize keeps the kernel from queueing seconds of bulk data ahead of quorum traffic.
	sendBufferSize = 128 << 10
	maxHeaderSize  = 4 << 10
)

// Config holds the parameters of NewSet. The functions run on the streams' goroutines.
type Config struct {
	MaxDatagramSize int
	// Receive gets each datagram, which it may modify. local is this end's address.
	Receive func(remote netip.AddrPort, local netip.Addr, data []byte)
	// Supervise runs for as long as a dialed stream is open, which ends ctx.
	Supervise func(ctx context.Context, remote netip.AddrPort)
}

// Set holds the streams of one device. It is safe for concurrent use.
type Set struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	client     *http.Client
	openCount  atomic.Int32

	mutex      sync.Mutex
	server     *http.Server
	streams    map[netip.AddrPort]*stream
	dialedAt   map[netip.AddrPort]time.Time // of the dials that run or are recent
	lastDialAt time.Time
	// dialedCount excludes the dials that run, since addresses that never answer would keep all others from being tried.
	dialedCount int
}

type stream struct {
	isDialed bool
	queue    chan []byte
	cancel   context.CancelFunc
	idle     *time.Timer
}

// NewSet returns a set without a listener.
func NewSet(config Config) *Set {
	s := &Set{config: config, streams: map[netip.AddrPort]*stream{}, dialedAt: map[netip.AddrPort]time.Time{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.client = &http.Client{
		Transport:     &http.Transport{DisableKeepAlives: true, DialContext: dialSocket},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return s
}

// socketKey is the context key of a *net.Conn, which receives the connection of a request.
type socketKey struct{}

func dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if result, isSet := ctx.Value(socketKey{}).(*net.Conn); isSet && err == nil {
		*result = limitSendBuffer(socket)
	}
	return socket, err
}

func limitSendBuffer(socket net.Conn) net.Conn {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcp.SetWriteBuffer(sendBufferSize) // The default only queues more.
	}
	return socket
}

type smallBufferListener struct{ net.Listener }

func (l smallBufferListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return limitSendBuffer(socket), err
}

// Listen accepts streams at address until Close. It may be called once.
func (s *Set) Listen(address netip.AddrPort) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return net.ErrClosed
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	router := http.NewServeMux()
	router.HandleFunc("GET "+urlPath, s.acceptStream)
	server := &http.Server{
		Handler: router, ReadTimeout: setupTimeout, WriteTimeout: setupTimeout, IdleTimeout: time.Second,
		MaxHeaderBytes: maxHeaderSize, ErrorLog: log.New(io.Discard, "", 0),
	}
	s.server = server
	s.goroutines.Go(func() { _ = server.Serve(netutil.LimitListener(smallBufferListener{listener}, maxAcceptedCount)) })
	return nil
}

func (s *Set) acceptStream(writer http.ResponseWriter, request *http.Request) {
	remote, err := netip.ParseAddrPort(request.RemoteAddr)
	local, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	s.mutex.Lock()
	isOpen := s.ctx.Err() == nil
	if isOpen {
		s.goroutines.Add(1)
		defer s.goroutines.Done()
	}
	s.mutex.Unlock()
	if err != nil || !isOpen {
		return
	}
	if connection, err := websocket.Accept(writer, request, nil); err == nil { // Otherwise it has answered.
		s.runStream(connection, netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), local, false)
	}
}

// Dial opens a stream to address in the background, unless there is one or a limit forbids it.
func (s *Set) Dial(address netip.AddrPort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for previous, at := range s.dialedAt {
		if now.Sub(at) > redialInterval+setupTimeout {
			delete(s.dialedAt, previous)
		}
	}
	_, isRecent := s.dialedAt[address]
	if isRecent || s.streams[address] != nil || s.dialedCount >= maxDialedCount || now.Sub(s.lastDialAt) < dialInterval || s.ctx.Err() != nil {
		return
	}
	s.dialedAt[address], s.lastDialAt = now, now
	s.goroutines.Go(func() { s.dialStream(address) })
}

func (s *Set) dialStream(address netip.AddrPort) {
	socket := new(net.Conn)
	ctx, cancel := context.WithTimeout(context.WithValue(s.ctx, socketKey{}, socket), setupTimeout)
	defer cancel()
	location := url.URL{Scheme: "ws", Host: address.String(), Path: urlPath}
	connection, _, err := websocket.Dial(ctx, location.String(), &websocket.DialOptions{HTTPClient: s.client}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return
	}
	defer s.addDialedCount(-1)
	if s.addDialedCount(1) > maxDialedCount {
		_ = connection.CloseNow()
		return
	}
	s.runStream(connection, address, (*socket).LocalAddr(), true)
}

func (s *Set) addDialedCount(increment int) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dialedCount += increment
	return s.dialedCount
}

// runStream returns when the stream has ended.
func (s *Set) runStream(connection *websocket.Conn, remote netip.AddrPort, local net.Addr, isDialed bool) {
	ctx, cancel := context.WithCancel(s.ctx)
	added := &stream{isDialed: isDialed, queue: make(chan []byte, maxQueueLength), cancel: cancel, idle: time.AfterFunc(setupTimeout, cancel)}
	s.mutex.Lock()
	s.streams[remote] = added
	s.openCount.Add(1)
	s.mutex.Unlock()
	var workers sync.WaitGroup
	workers.Go(func() {
		defer cancel()
		added.writeDatagrams(ctx, connection)
	})
	if isDialed {
		workers.Go(func() { s.config.Supervise(ctx, remote) })
	}
	localAddress, _ := netip.ParseAddrPort(local.String())
	connection.SetReadLimit(int64(s.config.MaxDatagramSize))
	for {
		_, data, err := connection.Read(ctx)
		if err != nil {
			break
		}
		s.config.Receive(remote, localAddress.Addr().Unmap(), data)
	}
	cancel()
	added.idle.Stop()
	_ = connection.CloseNow() // The error that ended the stream has closed it already.
	workers.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openCount.Add(-1)
	if s.streams[remote] == added {
		delete(s.streams, remote)
	}
}

func (s *stream) writeDatagrams(ctx context.Context, connection *websocket.Conn) {
	for {
		select {
		case data := <-s.queue:
			if connection.Write(ctx, websocket.MessageBinary, data) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Set) findStream(remote netip.AddrPort) *stream {
	if s.openCount.Load() == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.streams[remote]
}

// Results of Send.
var (
	ErrNoStream  = errors.New("no stream to that address is open")
	ErrQueueFull = errors.New("the stream's queue is full")
)

// Send copies and queues a datagram. It never blocks.
func (s *Set) Send(remote netip.AddrPort, data []byte, isBulk bool) error {
	target := s.findStream(remote)
	switch {
	case target == nil:
		return ErrNoStream
	case isBulk && len(target.queue) >= maxBulkQueueLength:
		return ErrQueueFull
	}
	select {
	case target.queue <- bytes.Clone(data):
		return nil
	default:
		return ErrQueueFull
	}
}

// Confirm keeps the stream to remote open for a while.
func (s *Set) Confirm(remote netip.AddrPort) {
	if target := s.findStream(remote); target != nil {
		target.idle.Reset(idleTimeout)
	}
}

// CloseDialed closes the dialed stream to remote, if there is one.
func (s *Set) CloseDialed(remote netip.AddrPort) {
	if target := s.findStream(remote); target != nil && target.isDialed {
		target.cancel()
	}
}

// Close ends all streams, and waits for the functions of the Config to return.
func (s *Set) Close() (err error) {
	s.mutex.Lock()
	s.cancel()
	if s.server != nil {
		err = s.server.Close()
	}
	s.mutex.Unlock()
	s.goroutines.Wait()
	return err
}
