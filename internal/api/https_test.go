package api

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSignInLinkUsesHTTPS(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.WebAddress = "127.0.0.1:0" })
	signIn, err := f.client.CreateSignIn(t.Context(), time.Hour)
	requireNoError(t, err)
	origin, _, _ := strings.Cut(signIn.URL, "/#")
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} //nolint:gosec // the fingerprint is compared below
	for token, expectedStatus := range map[string]int{signIn.Token: 200, "wrong": 401} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, origin+"/v1/status", nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode != expectedStatus || response.TLS == nil {
			t.Fatalf("%s: status is %d, TLS state %v; expected %d over TLS", origin, response.StatusCode, response.TLS, expectedStatus)
		}
		if actual := fmt.Sprintf("%x", sha256.Sum256(response.TLS.PeerCertificates[0].Raw)); actual != signIn.CertificateSHA256 {
			t.Errorf("fingerprint is %s; expected %s", actual, signIn.CertificateSHA256)
		}
	}
}

func TestCertificateIsKeptWhileValid(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), certificateFileName), time.Now()
	requireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	previous, err := loadOrCreateCertificate(path, nil, now)
	requireNoError(t, err)
	for _, test := range []struct {
		offset time.Duration
		isKept bool
	}{{time.Hour, true}, {certificateLifetime + time.Hour, false}, {0, false}} {
		current, err := loadOrCreateCertificate(path, nil, now.Add(test.offset))
		requireNoError(t, err)
		if isKept := bytes.Equal(current.Certificate[0], previous.Certificate[0]); isKept != test.isKept {
			t.Errorf("at offset %v: isKept is %t; expected %t", test.offset, isKept, test.isKept)
		}
		previous = current
	}
}
