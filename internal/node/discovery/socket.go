package discovery

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const multicastHopLimit = 255

var (
	ipv4Group = net.UDPAddrFromAddrPort(netip.MustParseAddrPort("224.0.0.251:5353"))
	ipv6Group = net.UDPAddrFromAddrPort(netip.MustParseAddrPort("[ff02::fb]:5353"))
)

// multicastOptions is what ipv4.PacketConn and ipv6.PacketConn have in common.
type multicastOptions interface {
	JoinGroup(networkInterface *net.Interface, group net.Addr) error
	LeaveGroup(networkInterface *net.Interface, group net.Addr) error
	SetMulticastInterface(networkInterface *net.Interface) error
}

// socket is the mDNS port of one IP version.
type socket struct {
	connection *net.UDPConn
	options    multicastOptions
	group      *net.UDPAddr
	writeFrom  func(link linkAddress, data []byte) (int, error)
}

// For a multicast address, net.ListenUDP binds the wildcard address with SO_REUSEADDR.

func openIPv4Socket() (*socket, error) {
	connection, err := net.ListenUDP("udp4", ipv4Group)
	if err != nil {
		return nil, err
	}
	options := ipv4.NewPacketConn(connection)
	err = options.SetMulticastTTL(multicastHopLimit)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &socket{connection, options, ipv4Group, func(link linkAddress, data []byte) (int, error) {
		// The default source is the interface's first address, which a receiver on another of its subnets ignores.
		return options.WriteTo(data, &ipv4.ControlMessage{Src: link.prefix.Addr().AsSlice()}, ipv4Group)
	}}, nil
}

func openIPv6Socket() (*socket, error) {
	connection, err := net.ListenUDP("udp6", ipv6Group)
	if err != nil {
		return nil, err
	}
	options := ipv6.NewPacketConn(connection)
	err = options.SetMulticastHopLimit(multicastHopLimit)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	// The source of a datagram to a link-local group is a link-local address by default.
	return &socket{connection, options, ipv6Group, func(link linkAddress, data []byte) (int, error) {
		return options.WriteTo(data, &ipv6.ControlMessage{IfIndex: link.index}, ipv6Group)
	}}, nil
}

func (s *socket) joinGroup(link linkAddress) error {
	return s.options.JoinGroup(link.getInterface(), s.group)
}

func (s *socket) leaveGroup(link linkAddress) error {
	return s.options.LeaveGroup(link.getInterface(), s.group)
}

func (s *socket) sendToGroup(link linkAddress, data []byte) error {
	err := s.options.SetMulticastInterface(link.getInterface())
	if err == nil {
		_, err = s.writeFrom(link, data)
	}
	return err
}
