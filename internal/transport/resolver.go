package transport

import (
	"context"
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
}

type cachedName struct {
	address     netip.AddrPort
	expiresAt   time.Duration
	isResolving bool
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
	if address, err := netip.ParseAddrPort(hostPort); err == nil {
		return unmapAddress(address)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
	address := r.lookUpAddress(hostPort)
	r.mutex.Lock()
	r.lookupCount--
	name.isResolving = false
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

// lookUpAddress prefers IPv4, and returns the invalid address on any failure.
func (r *resolver) lookUpAddress(hostPort string) netip.AddrPort {
	host, portText, err := net.SplitHostPort(hostPort)
	if err != nil {
		return netip.AddrPort{}
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}
	}
	ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	addresses, err := r.lookupHost(ctx, r.network, host)
	if err != nil || len(addresses) == 0 {
		return netip.AddrPort{}
	}
	index := slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() })
	return netip.AddrPortFrom(addresses[max(index, 0)].Unmap(), uint16(port))
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
