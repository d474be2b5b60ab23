package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	maxCachedNames       = 8192
	maxConcurrentLookups = 64
	lookupTimeout        = 5 * time.Second
	nameLifetime         = 15 * time.Second
	failureLifetime      = time.Second
)

// resolver turns HOST:PORT into an address without blocking.
type resolver struct {
	ctx        context.Context // cancels the background lookups at Close
	network    string
	clock      clock
	lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	onResolved func(hostPort string) // after a lookup that found a new address

	mutex       sync.Mutex
	names       map[string]*cachedName
	lookupCount int
	// zone is the interface on which a peer with an IPv6 link-local address was last found.
	zone string
}

type cachedName struct {
	address     netip.AddrPort
	expiresAt   time.Duration
	isResolving bool
	failure     error // of the latest lookup
}

func newResolver(ctx context.Context, local netip.Addr, clock clock, onResolved func(string)) *resolver {
	network := "ip"
	if local.Is4() {
		network = "ip4"
	} else if !local.IsUnspecified() {
		network = "ip6"
	}
	return &resolver{
		ctx:        ctx,
		network:    network,
		clock:      clock,
		lookupHost: net.DefaultResolver.LookupNetIP,
		onResolved: onResolved,
		names:      map[string]*cachedName{},
	}
}

// resolve returns the last known address, which is invalid if there is none,
// and refreshes an expired name in the background.
func (r *resolver) resolve(hostPort string, now time.Duration) netip.AddrPort {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	address, err := netip.ParseAddrPort(hostPort)
	if err != nil {
		address = r.resolveName(hostPort, now)
	}
	// A zone means nothing on another machine, so the view lists link-local addresses without one.
	if ip := address.Addr(); ip.IsLinkLocalUnicast() && ip.Zone() == "" {
		address = netip.AddrPortFrom(ip.WithZone(r.zone), address.Port())
	}
	return unmapAddress(address)
}

// recordZone notes the source address of an authenticated datagram.
func (r *resolver) recordZone(source netip.Addr) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.zone = cmp.Or(source.Zone(), r.zone)
}

// GetLookupFailure returns the error of the latest lookup of hostPort, or nil.
func (t *Transport) GetLookupFailure(hostPort string) error {
	t.resolver.mutex.Lock()
	defer t.resolver.mutex.Unlock()
	if name := t.resolver.names[hostPort]; name != nil {
		return name.failure
	}
	return nil
}

func (r *resolver) resolveName(hostPort string, now time.Duration) netip.AddrPort {
	name := r.names[hostPort]
	if name == nil {
		if len(r.names) >= maxCachedNames {
			clear(r.names)
		}
		name = &cachedName{}
		r.names[hostPort] = name
	}
	if now >= name.expiresAt && !name.isResolving && r.lookupCount < maxConcurrentLookups {
		name.isResolving = true
		r.lookupCount++
		go r.refreshName(hostPort, name)
	}
	return name.address
}

func (r *resolver) refreshName(hostPort string, name *cachedName) {
	address, err := r.lookUpAddress(hostPort)
	r.mutex.Lock()
	r.lookupCount--
	name.isResolving, name.failure = false, err
	name.expiresAt = r.clock.now() + failureLifetime
	hasChanged := address.IsValid() && address != name.address
	if address.IsValid() {
		name.address, name.expiresAt = address, r.clock.now()+nameLifetime
	}
	r.mutex.Unlock()
	if hasChanged {
		r.onResolved(hostPort)
	}
}

// lookUpAddress prefers IPv4.
func (r *resolver) lookUpAddress(hostPort string) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(hostPort)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	addresses, err := r.lookupHost(ctx, r.network, host)
	if err != nil || len(addresses) == 0 {
		return netip.AddrPort{}, cmp.Or(err, fmt.Errorf("lookup %s: no address", host))
	}
	index := slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() })
	return netip.AddrPortFrom(addresses[max(index, 0)].Unmap(), uint16(port)), nil
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
