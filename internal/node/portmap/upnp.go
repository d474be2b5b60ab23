package portmap

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/ssdp"
)

// A device of a later version also answers a search for this one.
const routerDeviceType = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"

// wanConnection is what the three kinds of UPnP WAN connection have in common.
type wanConnection interface {
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string, internalPort uint16,
		internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

type upnpClient struct {
	connection wanConnection
	local      netip.Addr
}

// findUPnP ignores the answers that name another host than router.
func findUPnP(ctx context.Context, router netip.Addr) (*upnpClient, error) {
	local, err := findLocalAddress(router)
	if err != nil {
		return nil, err
	}
	client, err := httpu.NewHTTPUClientAddr(local.String())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	search, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	responses, err := ssdp.RawSearch(search, client, routerDeviceType, 2) //nolint:bodyclose // They are parsed from datagrams.
	if err != nil {
		return nil, fmt.Errorf("UPnP: search: %w", err)
	}
	for _, response := range responses {
		if location, err := response.Location(); err == nil && location.Hostname() == router.String() {
			return connectUPnP(ctx, location, local)
		}
	}
	return nil, fmt.Errorf("UPnP: the router %v does not answer", router)
}

func connectUPnP(ctx context.Context, location *url.URL, local netip.Addr) (*upnpClient, error) {
	request, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	root, err := goupnp.DeviceByURLCtx(request, location)
	if err != nil {
		return nil, fmt.Errorf("UPnP: read %v: %w", location, err)
	}
	// Each fails if the device lacks that service.
	if found, err := internetgateway2.NewWANIPConnection2ClientsFromRootDevice(root, location); err == nil {
		return &upnpClient{found[0], local}, nil
	}
	if found, err := internetgateway2.NewWANIPConnection1ClientsFromRootDevice(root, location); err == nil {
		return &upnpClient{found[0], local}, nil
	}
	found, err := internetgateway2.NewWANPPPConnection1ClientsFromRootDevice(root, location)
	if err != nil {
		return nil, fmt.Errorf("UPnP: %v has no WAN connection: %w", location, err)
	}
	return &upnpClient{found[0], local}, nil
}

func (c *upnpClient) mapPort(ctx context.Context, port, suggestedPort uint16) (netip.AddrPort, time.Duration, error) {
	text, err := c.connection.GetExternalIPAddressCtx(ctx)
	var ip netip.Addr
	if err == nil {
		ip, err = netip.ParseAddr(text)
	}
	if err != nil {
		return netip.AddrPort{}, 0, fmt.Errorf("UPnP: get the external address: %w", err)
	}
	err = c.connection.AddPortMappingCtx(ctx, "", suggestedPort, "UDP", port, c.local.String(), true, "Ceres", uint32(leaseDuration/time.Second))
	if err != nil {
		return netip.AddrPort{}, 0, fmt.Errorf("UPnP: map port %d: %w", suggestedPort, err)
	}
	return netip.AddrPortFrom(ip, suggestedPort), leaseDuration, nil
}

func (c *upnpClient) unmapPort(ctx context.Context, _, externalPort uint16) error {
	return c.connection.DeletePortMappingCtx(ctx, "", externalPort, "UDP")
}
