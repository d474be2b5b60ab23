package discovery

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// A connected device reads its interfaces this rarely, since doing so is its only idle work.
	connectedRefreshInterval = 30 * time.Second
	searchingRefreshInterval = 2 * time.Second
	maxPacketSize            = 9000 // RFC 6762, section 17
)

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
	config   Config
	codec    codec
	sockets  []*socket // for IPv4, and for IPv6 if the transport has it
	receiver sync.WaitGroup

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
	// The error shows at once a platform that denies the interface list, as Android 11 does.
	_, err := listLinkAddresses(config.ListenAddress.Addr())
	if err != nil {
		return nil, fmt.Errorf("start mDNS: %w", err)
	}
	s := &Service{config: config, codec: newCodec(config.Mesh, config.Device), random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	openers := []func() (*socket, error){openIPv4Socket}
	if config.ListenAddress.Addr().Is6() {
		openers = append(openers, openIPv6Socket)
	}
	for _, openSocket := range openers {
		opened, err := openSocket()
		if err != nil {
			return nil, fmt.Errorf("open the mDNS port: %w", errors.Join(err, s.closeSockets()))
		}
		s.sockets = append(s.sockets, opened)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer = time.AfterFunc(0, s.handleTimeout)
	for _, opened := range s.sockets {
		s.receiver.Go(func() { s.receiveUntilClosed(opened.connection) })
	}
	return s, nil
}

func (s *Service) findSocket(link linkAddress) *socket {
	if link.prefix.Addr().Is4() {
		return s.sockets[0]
	}
	return s.sockets[1]
}

func (s *Service) closeSockets() (err error) {
	for _, opened := range s.sockets {
		err = errors.Join(err, opened.connection.Close())
	}
	return err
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
	err := s.closeSockets()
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
		packet, isRelevant := s.codec.decode(buffer[:size])
		if !isRelevant {
			continue
		}
		contact := s.handlePacket(packet, source.Addr().Unmap())
		if contact.IsValid() {
			s.config.OnFound(model.Peer{Address: contact.String()})
		}
	}
}

// handlePacket returns the contact that the packet names, if the device needs one.
// Sources and announced addresses outside the local subnets are ignored.
func (s *Service) handlePacket(packet packet, source netip.Addr) (contact netip.AddrPort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for link, schedule := range s.links {
		if !link.contains(source) {
			continue
		}
		if packet.isQuery {
			schedule.handleQuery(now)
		} else if link.prefix.Contains(packet.address.Addr()) {
			schedule.handleAnnouncement(packet.isConnected, now)
			if s.state != Connected && !link.isPassive {
				// An IPv4 address takes no zone. An index saves the transport a lookup for each datagram.
				contact = netip.AddrPortFrom(packet.address.Addr().WithZone(strconv.Itoa(link.index)), packet.address.Port())
			}
		}
	}
	s.resetTimer(now)
	return contact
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
		if link.isPassive && s.state != Connected {
			continue
		}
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
		err = s.findSocket(link).sendToGroup(link, data)
	}
	if err != nil {
		s.config.Logger.Debug("mDNS send failed", "interface", link.name, "error", err)
	}
}
