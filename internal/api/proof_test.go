package api

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
)

// requireNoTokenSent serves handler on listener, and checks that both request paths of nodeClient refuse it.
func requireNoTokenSent(t *testing.T, nodeClient *client.Client, listener net.Listener, handler http.Handler) {
	t.Helper()
	var tokenCount atomic.Int32
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			tokenCount.Add(1)
		}
		handler.ServeHTTP(writer, request)
	})}}
	server.Start()
	defer server.Close()
	nodeClient.Close() // A request on a closed idle connection would fail for another reason.
	_, pooledErr := nodeClient.GetStatus(t.Context())
	_, transportErr := nodeClient.CreateSignIn(t.Context(), 0)
	if !errors.Is(pooledErr, client.ErrUnverifiedNode) || !errors.Is(transportErr, client.ErrUnverifiedNode) || tokenCount.Load() != 0 {
		t.Errorf("errors are %v and %v, and %d requests had a token; expected ErrUnverifiedNode and none", pooledErr, transportErr, tokenCount.Load())
	}
}

func TestReconnectingClientSendsNoTokenToTheNextOwnerOfThePort(t *testing.T) {
	f := newFixture(t)
	_, err := f.client.GetStatus(t.Context())
	requireNoError(t, errors.Join(err, f.server.Close()))
	listener, err := net.Listen("tcp", f.server.GetAddress())
	requireNoError(t, err)
	requireNoTokenSent(t, f.client, listener, http.NotFoundHandler())
}

func TestProofFromTheNodeOnAnotherPortIsRefused(t *testing.T) {
	f := newFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	directory := f.server.config.DataDirectory
	requireNoError(t, os.WriteFile(filepath.Join(directory, client.AddressFileName), []byte(listener.Addr().String()), 0o600))
	staleClient, err := client.Open(directory)
	requireNoError(t, err)
	requireNoTokenSent(t, staleClient, listener, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.server.GetAddress()}))
}
