package client

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tcpUserTimeout ends a connection whose peer has accepted no pending data for this long, as after a NAT has dropped it.
// It equals the time in which Go's default keep-alive ends a connection without pending data.
// It exceeds idleConnectionTimeout, so a retry gets no idle connection that was dropped with this one.
const tcpUserTimeout = 150 * time.Second

func newDialer() *net.Dialer {
	return &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			// Without the option, the connection works with the kernel's timeout of about 15 minutes.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(tcpUserTimeout.Milliseconds()))
		})
	}}
}
