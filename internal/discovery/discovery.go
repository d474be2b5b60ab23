// Package discovery finds devices of one mesh on the local IPv4 links, with
// multicast DNS (RFC 6762) and a DNS-SD subtype (RFC 6763) for each mesh.
//
// What it finds is an unauthenticated address; the transport's handshake decides
// whether the device there is admitted. A mesh in which every device is
// connected sends nothing.
package discovery

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"cepheid.example/ceres/internal/identity"
	"cepheid.example/ceres/internal/model"
)

const (
	// A connected device reads its interfaces this rarely, since doing so is its only idle work.
	connectedRefreshInterval = 30 * time.Second
	searchingRefreshInterval = 2 * time.Second
	maxPacketSize            = 9000 // RFC 6762, section 17
	multicastTTL             = 255
)

var multicastGroup = net.UDPAddrFromAddrPort(netip.MustParseAddrPort("224.0.0.251:5353"))

// State is what the device needs from discovery.
type State uint8

const (
	// Joining is a device without a view. It queries, and is of no use as a contact.
	Joining State = iota
	// Searching is a device with a view but no majority. It queries and announces itself.
	Searching
	// Connected is a member with a majority. It only answers queries.
	Connected
)

// Config holds the parameters of Start.
type Config struct {
	Mesh   identity.MeshID
	Device model.DeviceID
	// ListenAddress is the transport's bound address. With a specific host, only
	// the interface that has it is used, so a loopback address disables discovery.
	ListenAddress netip.AddrPort
	// OnFound receives contacts, with only Address set, while the state is not
	// Connected. It may report an address repeatedly, and must not block.
	OnFound func(contact model.Peer)
	Logger  *slog.Logger // optional
}

// Service is a running mDNS responder and browser. It is safe for concurrent use.
type Service struct {
	config     Config
	codec      codec
	connection *ipv4.PacketConn
	receiver   sync.WaitGroup

	mutex     sync.Mutex
	isClosed  bool
	state     State
	links     map[linkAddress]*schedule
	refreshAt time.Time
	timer     *time.Timer
	random    *rand.Rand
}

// Start opens the mDNS port, which it shares with other programs, in the state
// Joining. Interfaces that appear later are picked up.
func Start(config Config) (*Service, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	// For a multicast address, package net binds the wildcard address with SO_REUSEADDR.
	connection, err := net.ListenUDP("udp4", multicastGroup)
	if err != nil {
		return nil, fmt.Errorf("open the mDNS port: %w", err)
	}
	s := &Service{
		config:     config,
		codec:      newCodec(config.Mesh, config.Device),
		connection: ipv4.NewPacketConn(connection),
		random:     rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	// The error shows at once a platform that denies the interface list, as Android 11 does.
	_, err = listLinkAddresses(config.ListenAddress.Addr())
	if err = errors.Join(err, s.connection.SetMulticastTTL(multicastTTL)); err != nil {
		return nil, fmt.Errorf("start mDNS: %w", errors.Join(err, connection.Close()))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer = time.AfterFunc(0, s.handleTimeout)
	s.receiver.Go(func() { s.receiveUntilClosed(connection) })
	return s, nil
}

// SetState changes the state. Repeating the current one is cheap and has no effect.
func (s *Service) SetState(state State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state == s.state || s.isClosed {
		return
	}
	now := time.Now()
	s.state, s.refreshAt = state, now
	for _, schedule := range s.links {
		schedule.setState(state, now)
	}
	s.timer.Reset(0)
}

// Close stops the service. OnFound is not called after it returns.
func (s *Service) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.timer.Stop()
	s.mutex.Unlock()
	err := s.connection.Close()
	s.receiver.Wait()
	return err
}

func (s *Service) receiveUntilClosed(connection *net.UDPConn) {
	buffer := make([]byte, maxPacketSize)
	for {
		size, source, err := connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue // concerns one datagram
		}
		if packet, isRelevant := s.codec.decode(buffer[:size]); isRelevant && s.handlePacket(packet, source.Addr().Unmap()) {
			s.config.OnFound(model.Peer{Address: packet.address.String()})
		}
	}
}

// handlePacket reports whether the packet names a contact that the device needs.
// Sources and announced addresses outside the local subnets are ignored.
func (s *Service) handlePacket(packet packet, source netip.Addr) (isContact bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for link, schedule := range s.links {
		if !link.prefix.Contains(source) {
			continue
		}
		if packet.isQuery {
			schedule.handleQuery(now)
		} else if link.prefix.Contains(packet.address.Addr()) {
			schedule.handleAnnouncement(packet.isConnected, now)
			isContact = s.state != Connected
		}
	}
	s.resetTimer(now)
	return isContact
}

func (s *Service) handleTimeout() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	now := time.Now()
	if !now.Before(s.refreshAt) {
		s.refreshLinks(now)
	}
	for link, schedule := range s.links {
		shouldQuery, shouldAnnounce := schedule.advance(now)
		if shouldQuery {
			s.sendPacket(link, packet{isQuery: true})
		}
		if shouldAnnounce {
			address := netip.AddrPortFrom(link.prefix.Addr(), s.config.ListenAddress.Port())
			s.sendPacket(link, packet{address: address, isConnected: s.state == Connected})
		}
	}
	s.resetTimer(now)
}

func (s *Service) resetTimer(now time.Time) {
	deadline := s.refreshAt
	for _, schedule := range s.links {
		if !schedule.sendAt.IsZero() && schedule.sendAt.Before(deadline) {
			deadline = schedule.sendAt
		}
	}
	if !s.isClosed {
		s.timer.Reset(deadline.Sub(now))
	}
}

func (s *Service) sendPacket(link linkAddress, packet packet) {
	data, err := s.codec.encode(packet)
	if err == nil {
		err = s.connection.SetMulticastInterface(link.getInterface())
	}
	if err == nil {
		// The default source is the interface's first address, which a receiver on another of its subnets ignores.
		_, err = s.connection.WriteTo(data, &ipv4.ControlMessage{Src: link.prefix.Addr().AsSlice()}, multicastGroup)
	}
	if err != nil {
		s.config.Logger.Debug("mDNS send failed", "interface", link.name, "error", err)
	}
}
