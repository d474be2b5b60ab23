package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestConnectionHasATCPUserTimeout(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	nodeClient := New(server.URL, "token")
	defer nodeClient.Close()
	var connection net.Conn
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }})
	if _, _, err := nodeClient.sendRequest(ctx, http.MethodGet, "/", nil); err != nil {
		t.Fatal(err)
	}
	socket, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var milliseconds int
	if controlErr := socket.Control(func(descriptor uintptr) {
		milliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	}); controlErr != nil {
		t.Fatal(controlErr)
	}
	if timeout := time.Duration(milliseconds) * time.Millisecond; err != nil || timeout != tcpUserTimeout || timeout <= idleConnectionTimeout {
		t.Errorf("TCP_USER_TIMEOUT is %v (error %v); expected %v, and more than %v", timeout, err, tcpUserTimeout, idleConnectionTimeout)
	}
}
