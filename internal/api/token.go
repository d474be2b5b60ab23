package api

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode"
	"unicode/utf8"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/atomicfile"
)

const (
	minTokenLength   = 16
	guestTokenPrefix = "g1."
	guestMACSize     = 18
)

type role uint8

const (
	roleAnonymous role = iota
	roleGuest
	// roleDeviceOwner is that of the own token of a device with a guest's rights. It manages only that device.
	roleDeviceOwner
	roleOwner
)

type credential struct {
	role      role
	expiresAt time.Time // for roleGuest
}

func (c credential) isExpired() bool { return c.role == roleGuest && !time.Now().Before(c.expiresAt) }

// loadOrCreateToken keeps the token across restarts. The file has no trailing
// newline, so that a script can put its content into a header unchanged.
// It replaces a damaged token, which is unreadable, too short, not UTF-8, or has a control character.
func loadOrCreateToken(dataDirectory string, logger *slog.Logger) (string, error) {
	path := filepath.Join(dataDirectory, client.TokenFileName)
	token, err := client.ReadToken(dataDirectory)
	switch {
	case errors.Is(err, os.ErrNotExist):
	case err != nil && !errors.Is(err, syscall.EIO):
		return "", err
	case len(token) < minTokenLength || !utf8.ValidString(token) || strings.ContainsFunc(token, unicode.IsControl):
		logger.Warn("the API token is unreadable, too short or not text, so it is replaced; earlier tokens and sign-in links no longer work",
			"path", path, "length", len(token), "min_length", minTokenLength)
	default:
		return token, nil
	}
	token = rand.Text()
	return token, atomicfile.Write(path, []byte(token))
}

// protectToken makes the token file private. FAT and exFAT take all modes from
// the mount options, and either refuse or ignore a change. Windows has no modes.
func protectToken(dataDirectory string) error {
	path := filepath.Join(dataDirectory, client.TokenFileName)
	chmodErr := os.Chmod(path, 0o600)
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		return errors.Join(fmt.Errorf("%s has mode %#o", path, info.Mode().Perm()), chmodErr)
	}
	return err
}

// signGuestToken derives a guest token from the owner's, so the node stores
// none, and replacing the token file revokes them all.
func signGuestToken(ownerToken string, expiresAt time.Time) string {
	claim := guestTokenPrefix + strconv.FormatInt(expiresAt.Unix(), 10) + "."
	mac := hmac.New(sha256.New, []byte(ownerToken))
	mac.Write([]byte(claim))
	return claim + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:guestMACSize])
}

// getProof lets a client verify this node before it sends the token.
func (s *Server) getProof(writer http.ResponseWriter, request request) error {
	writer.Header().Set("Content-Type", "text/plain")
	_, _ = io.WriteString(writer, client.ComputeProof(s.token, s.GetAddress(), request.query.Get("nonce"))) // fails only if the client has left
	return nil
}

func (s *Server) authenticate(request *http.Request) credential {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return credential{}
	}
	if hmac.Equal([]byte(token), []byte(s.token)) {
		if s.config.Device.IsGuest() {
			return credential{role: roleDeviceOwner}
		}
		return credential{role: roleOwner}
	}
	expiry, _, _ := strings.Cut(strings.TrimPrefix(token, guestTokenPrefix), ".")
	unixSeconds, err := strconv.ParseInt(expiry, 10, 64)
	expiresAt := time.Unix(unixSeconds, 0)
	if err != nil || !time.Now().Before(expiresAt) || !hmac.Equal([]byte(token), []byte(signGuestToken(s.token, expiresAt))) {
		return credential{}
	}
	return credential{role: roleGuest, expiresAt: expiresAt}
}
