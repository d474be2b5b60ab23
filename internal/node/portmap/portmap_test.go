package portmap

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"
)

// TestRouterThatMapsAPortGivesADirectPath in package test covers NAT-PMP, and the search for the router.

const deviceDescription = `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
<serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/control</controlURL>
</service></serviceList></device></root>`

func TestUPnPMappingIsReportedAndRemoved(t *testing.T) {
	requests := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			fmt.Fprint(writer, deviceDescription)
			return
		}
		body, _ := io.ReadAll(request.Body)
		requests <- string(body)
		fmt.Fprint(writer, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response>`+
			`<NewExternalIPAddress>192.0.2.7</NewExternalIPAddress></Response></s:Body></s:Envelope>`)
	}))
	defer server.Close()
	location, _ := url.Parse(server.URL)
	router, err := connectUPnP(t.Context(), location, netip.MustParseAddr("192.168.1.10"))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var changes []string
	err = keepMapping(ctx, router, &Config{Port: 7420, SuggestedPort: 40000, Logger: slog.New(slog.DiscardHandler), OnChange: func(external netip.AddrPort) {
		changes = append(changes, external.String())
		cancel()
	}})
	if actual, expected := strings.Join(changes, ","), "192.0.2.7:40000,invalid AddrPort"; err != nil || actual != expected || len(requests) != 3 {
		t.Fatalf("changes are %q after %d requests, with error %v; expected %q after 3", actual, len(requests), err, expected)
	}
	for _, fragments := range [][]string{
		{"GetExternalIPAddress"},
		{"AddPortMapping", "ExternalPort>40000<", "InternalPort>7420<", "InternalClient>192.168.1.10<", "Protocol>UDP<", "LeaseDuration>600<"},
		{"DeletePortMapping", "ExternalPort>40000<"},
	} {
		request := <-requests
		for _, fragment := range fragments {
			if !strings.Contains(request, fragment) {
				t.Errorf("request %s lacks %s", request, fragment)
			}
		}
	}
}
