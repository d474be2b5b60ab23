package api

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
)

func TestTokenFileIsPrivateAndSurvivesRestart(t *testing.T) {
	first := newFixture(t)
	directory := first.server.config.DataDirectory
	path := filepath.Join(directory, client.TokenFileName)
	requireMode := func() {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Fatalf("token file: %v, error %v; expected mode 0600", info, err)
		}
	}
	requireMode()
	requireNoError(t, first.server.Close())
	if _, err := client.Open(directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Open after Close: %v; expected ErrNotExist", err)
	}
	requireNoError(t, os.Chmod(path, 0o644))
	if second := newFixture(t, func(config *Config) { config.DataDirectory = directory }); second.token != first.token {
		t.Error("the token changed across a restart")
	}
	requireMode()
}

func TestDamagedTokenIsReplaced(t *testing.T) {
	for _, damaged := range []string{"", "\n", strings.Repeat("A", minTokenLength-1), strings.Repeat("\x00", 26), strings.Repeat("\xff", 26)} {
		directory := t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(directory, client.TokenFileName), []byte(damaged), 0o600))
		f := newFixture(t, func(config *Config) { config.DataDirectory = directory })
		stored, err := client.ReadToken(directory)
		if err != nil || len(stored) < minTokenLength || stored == damaged {
			t.Fatalf("token %q became %q, error %v; expected a new token", damaged, stored, err)
		}
		f.token = stored
		f.sendRequest("GET", "/v1/status", "", 200)
		if !strings.ContainsAny(damaged, "\n\x00") { // A header cannot carry those.
			f.token = damaged
			f.sendRequest("GET", "/v1/status", "", 401)
		}
	}
}

func TestGuestToken(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.AllowFaultInjection = true })
	ownerToken := f.token
	signIn, err := f.client.CreateSignIn(t.Context(), time.Hour)
	requireNoError(t, err)
	if expected := f.client.GetBaseURL() + "/#token=" + signIn.Token; signIn.URL != expected || !signIn.Loopback || strings.Contains(signIn.URL, ownerToken) {
		t.Errorf("sign-in is %s, loopback %t; expected loopback URL %s without the owner's token", signIn.URL, signIn.Loopback, expected)
	}

	f.token = signIn.Token
	f.sendRequest("PUT", formatSubmitTarget("a"), "", 202)
	f.sendRequest("PUT", "/v1/execution", `{"paused":true}`, 403)
	f.sendRequest("PUT", "/v1/faults/drop-filter", `{"destinations":[]}`, 403)
	f.sendRequest("DELETE", "/v1/outbox/a", "", 403)
	shared, err := client.New(f.server.GetAddress(), signIn.Token).CreateSignIn(t.Context(), 100*time.Hour)
	if err != nil || !shared.ExpiresAt.Equal(signIn.ExpiresAt) {
		t.Errorf("a guest's sign-in is %+v, error %v; expected the expiry %v", shared, err, signIn.ExpiresAt)
	}

	for _, token := range []string{
		signGuestToken(ownerToken, time.Now().Add(-time.Second)),
		signGuestToken("the token of another node", signIn.ExpiresAt),
		strings.Replace(signIn.Token, guestTokenPrefix, guestTokenPrefix+"9", 1),
	} {
		f.token = token
		f.sendRequest("GET", "/v1/status", "", 401)
	}
}

func FuzzAuthenticate(f *testing.F) {
	server := &Server{token: "SECRETSECRETSECRETSECRET27"}
	for _, seed := range []string{"", "Bearer", "Bearer ", "Bearer g1.", "Bearer g1.99999999999.", "Basic " + server.token} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, authorization string) {
		credential := server.authenticate(&http.Request{Header: http.Header{"Authorization": {authorization}}})
		if credential.role != roleAnonymous && !strings.EqualFold(authorization, "Bearer "+server.token) {
			t.Errorf("header %q has role %d", authorization, credential.role)
		}
	})
}

func TestSignInUsesMeshHostForWildcardListener(t *testing.T) {
	device := &fakeDevice{status: node.Status{Address: "192.168.4.2:7420"}}
	for listenIP, expectedHost := range map[string]string{"::": "192.168.4.2", "10.0.0.5": "10.0.0.5", "127.0.0.1": "127.0.0.1"} {
		server := &Server{config: Config{Device: device}}
		if host := server.choosePageHost(net.ParseIP(listenIP)); host != expectedHost {
			t.Errorf("listener on %s: page host is %s; expected %s", listenIP, host, expectedHost)
		}
	}
}

func TestUnreadableTokenIsReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the read error comes from /proc")
	}
	directory := t.TempDir()
	requireNoError(t, os.Symlink("/proc/self/mem", filepath.Join(directory, client.TokenFileName))) // Reading address 0 gives EIO.
	token, err := loadOrCreateToken(directory, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	if stored, err := client.ReadToken(directory); err != nil || stored != token {
		t.Errorf("the stored token is %q with error %v; expected %q", stored, err, token)
	}
}
