package portmap

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpClient speaks NAT-PMP (RFC 6886). Its calls end after requestTimeout, and ignore their context.
type pmpClient struct{ client *natpmp.Client }

func newNATPMP(router netip.Addr) pmpClient {
	return pmpClient{natpmp.NewClientWithTimeout(router.AsSlice(), requestTimeout)}
}

func (c pmpClient) mapPort(_ context.Context, port, suggestedPort uint16) (netip.AddrPort, time.Duration, error) {
	address, err := c.client.GetExternalAddress()
	if err != nil {
		return netip.AddrPort{}, 0, fmt.Errorf("NAT-PMP: get the external address: %w", err)
	}
	mapping, err := c.client.AddPortMappingWithDuration("udp", int(port), int(suggestedPort), leaseDuration)
	if err != nil {
		return netip.AddrPort{}, 0, fmt.Errorf("NAT-PMP: map port %d: %w", port, err)
	}
	external := netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), mapping.MappedExternalPort)
	return external, time.Duration(mapping.PortMappingLifetimeInSeconds) * time.Second, nil
}

func (c pmpClient) unmapPort(_ context.Context, port, _ uint16) error {
	_, err := c.client.AddPortMapping("udp", int(port), 0, 0)
	return err
}
