//go:build !linux && !darwin

package api

import "net"

// limitUnsentSize does nothing, because this system has no TCP_NOTSENT_LOWAT.
func limitUnsentSize(*net.TCPConn) {}
