// Package portmap asks the default router to forward a UDP port to this device, by NAT-PMP or UPnP.
//
// A mapping is leased, so that of a device that crashes ends by itself. Nothing depends on one: it only
// gives peers a direct path where no hole can be punched.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/jackpal/gateway"
)

const (
	// leaseDuration is requested. A mapping is renewed after half of the granted time, which also restores one that
	// a restart of the router has dropped.
	leaseDuration = 10 * time.Minute
	// minRenewalInterval bounds the requests to a router that grants very short leases.
	minRenewalInterval = time.Second
	retryInterval      = 5 * time.Minute
	// requestTimeout bounds one exchange with the router.
	requestTimeout = 2 * time.Second
)

// protocol is one way to talk to one router.
type protocol interface {
	// mapPort creates or renews the mapping of port. The router may grant another external port than the suggested one.
	mapPort(ctx context.Context, port, suggestedPort uint16) (external netip.AddrPort, lease time.Duration, err error)
	unmapPort(ctx context.Context, port, externalPort uint16) error
}

// Config holds the parameters of Run.
type Config struct {
	// Port is the local one. SuggestedPort should differ between the devices behind one router.
	Port, SuggestedPort uint16
	// OnChange gets the external address, or an invalid one when the mapping has ended.
	OnChange func(external netip.AddrPort)
	// DisableMulticast omits UPnP, whose search needs it.
	DisableMulticast bool
	Logger           *slog.Logger
}

// Run keeps the port mapped until ctx ends, and then removes the mapping. It may take a few seconds to return.
func Run(ctx context.Context, config Config) {
	for ctx.Err() == nil {
		err := mapOnDefaultRouter(ctx, &config)
		if ctx.Err() == nil {
			config.Logger.Debug("the router maps no port", "error", err)
		}
		sleep(ctx, retryInterval)
	}
}

func mapOnDefaultRouter(ctx context.Context, config *Config) error {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return fmt.Errorf("find the default router: %w", err)
	}
	router, _ := netip.AddrFromSlice(ip.To4())
	if !router.IsPrivate() {
		return fmt.Errorf("the default router is %v; expected a private IPv4 address", ip)
	}
	pmpErr := keepMapping(ctx, newNATPMP(router), config)
	if ctx.Err() != nil || config.DisableMulticast {
		return pmpErr
	}
	service, err := findUPnP(ctx, router)
	if err == nil {
		err = keepMapping(ctx, service, config)
	}
	return errors.Join(pmpErr, err)
}

// keepMapping returns when ctx ends or a request fails.
func keepMapping(ctx context.Context, router protocol, config *Config) error {
	var current netip.AddrPort
	defer func() {
		if current.IsValid() {
			config.OnChange(netip.AddrPort{})
			removal, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
			defer cancel()
			_ = router.unmapPort(removal, config.Port, current.Port()) // Otherwise the lease ends it.
		}
	}()
	for suggestedPort := config.SuggestedPort; ctx.Err() == nil; suggestedPort = current.Port() {
		request, cancel := context.WithTimeout(ctx, 2*requestTimeout)
		external, lease, err := router.mapPort(request, config.Port, suggestedPort)
		cancel()
		if err != nil {
			return err
		}
		if external != current {
			current = external
			config.Logger.Info("the router forwards a port to this device", "address", external)
			config.OnChange(external)
		}
		sleep(ctx, max(min(lease, leaseDuration)/2, minRenewalInterval))
	}
	return nil
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// findLocalAddress consults the routing table; connecting a UDP socket sends nothing.
func findLocalAddress(router netip.Addr) (netip.Addr, error) {
	socket, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(router, 1)))
	if err != nil {
		return netip.Addr{}, err
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}
