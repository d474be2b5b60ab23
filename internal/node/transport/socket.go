package transport

import (
	"errors"
	"net"
	"net/netip"
)

const (
	// socketBufferSize is requested for both directions. Linux caps it at net.core.rmem_max and wmem_max.
	socketBufferSize = 4 << 20
	// batchSize is the most datagrams in one system call.
	batchSize = 32
)

// socket is the UDP port. Each platform provides initialize, receiveUntilClosed, measureSendBuffer and send.
type socket struct {
	connection *net.UDPConn
	platformSocket
}

func openSocket(hostPort string) (*socket, error) {
	address, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return nil, err
	}
	connection, err := net.ListenUDP("udp", address)
	if err != nil {
		return nil, err
	}
	s := &socket{connection: connection}
	// Some systems refuse a size above their limit. The default size only loses more in a burst.
	_, _ = connection.SetReadBuffer(socketBufferSize), connection.SetWriteBuffer(socketBufferSize)
	if err := s.initialize(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return s, nil
}

func (s *socket) getLocalAddress() netip.AddrPort {
	return unmapAddress(s.connection.LocalAddr().(*net.UDPAddr).AddrPort())
}
