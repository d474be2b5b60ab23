//go:build linux || darwin

package api

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsentSize makes a blocked write return once the client has taken maxWriteSize bytes. By default it
// waits for a third of the send buffer, which grows to megabytes, so a steady download would appear stalled.
func limitUnsentSize(connection *net.TCPConn) {
	socket, err := connection.SyscallConn()
	if err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxWriteSize)
		})
	}
}
