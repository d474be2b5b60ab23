package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestPinnedClient(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		_, _ = io.WriteString(writer, "{}")
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	address, digest := server.Listener.Addr().String(), sha256.Sum256(server.Certificate().Raw)
	fingerprint := fmt.Sprintf("%x", digest)

	wrong, err := NewPinned(address, "token", strings.Repeat("0", len(fingerprint)))
	if err != nil {
		t.Fatal(err)
	}
	for _, refusing := range []*Client{wrong, New(server.URL, "token")} {
		_, err := refusing.GetStatus(t.Context())
		if !errors.Is(err, ErrUntrustedCertificate) || IsRetryable(err) || requestCount.Load() != 0 {
			t.Errorf("error is %v after %d requests; expected ErrUntrustedCertificate and no request", err, requestCount.Load())
		}
	}
	for address, fingerprint := range map[string]string{address: fingerprint, server.URL: strings.ReplaceAll(fmt.Sprintf("% X", digest), " ", ":")} {
		pinned, err := NewPinned(address, "token", fingerprint)
		if err != nil {
			t.Fatal(err)
		}
		_, err = pinned.GetStatus(t.Context())
		if err != nil {
			t.Error(err)
		}
		pinned.Close()
	}
	for address, fingerprint := range map[string]string{"http://" + address: fingerprint, address: fingerprint[2:], server.URL: ""} {
		_, err := NewPinned(address, "token", fingerprint)
		if err == nil {
			t.Errorf("NewPinned accepts address %q with fingerprint %q", address, fingerprint)
		}
	}
}
