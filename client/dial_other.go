//go:build !linux

package client

import "net"

// newDialer keeps the system's retransmission timeout, because TCP_USER_TIMEOUT is specific to Linux.
func newDialer() *net.Dialer { return new(net.Dialer) }
