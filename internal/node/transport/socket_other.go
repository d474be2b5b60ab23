//go:build !linux

package transport

import (
	"errors"
	"net"
	"net/netip"
)

type platformSocket struct{}

func (s *socket) initialize() error { return nil }

func (s *socket) receiveUntilClosed(handle func([]datagram)) {
	buffer := make([]byte, MaxDatagramSize+1)
	batch := make([]datagram, 1)
	for {
		size, source, err := s.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil { // any other error concerns one datagram
			batch[0] = datagram{buffer[:size], route{remote: unmapAddress(source)}}
			handle(batch)
		}
	}
}

// measureSendBuffer reports an empty buffer, since only Linux is known to charge a socket for unresolved neighbours.
func (s *socket) measureSendBuffer() (usedSize, capacity int) { return 0, socketBufferSize }

func (s *socket) confirmNeighbor(netip.AddrPort) {}

// send sends a prefix of packets and returns its length. An error concerns the next packet.
func (s *socket) send(packets packetList) (int, error) {
	p := packets.head
	if _, err := s.connection.WriteToUDPAddrPort(p.data[:p.size], p.destination); err != nil {
		return 0, err
	}
	return 1, nil
}
