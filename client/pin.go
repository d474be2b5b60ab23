package client

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// ErrUntrustedCertificate reports an HTTPS server whose certificate is not the pinned one or, without
// a pin, not trusted by the system. The server has received no token, and the error is not retryable.
var ErrUntrustedCertificate = errors.New("the server's certificate is not trusted, so the token was not sent")

// NewPinned returns a client of the node that serves HTTPS at address, which is HOST:PORT or an https URL.
// It accepts only the certificate with this SHA-256 fingerprint, whatever its names and dates. The
// fingerprint is [SignIn.CertificateSHA256], in either letter case and with or without colons or spaces.
func NewPinned(address, token, fingerprint string) (*Client, error) {
	expected, err := hex.DecodeString(strings.NewReplacer(":", "", " ", "").Replace(fingerprint))
	if err != nil || len(expected) != sha256.Size {
		return nil, fmt.Errorf("fingerprint is %q; expected %d hexadecimal digits", fingerprint, hex.EncodedLen(sha256.Size))
	}
	address = makeBaseURL("https", address)
	if scheme, _, _ := strings.Cut(address, "://"); !strings.EqualFold(scheme, "https") {
		return nil, fmt.Errorf("address is %q; a fingerprint needs https", address)
	}
	pinned := New(address, token)
	pinned.httpClient.Transport.(*http.Transport).TLSClientConfig = &tls.Config{
		InsecureSkipVerify: true, //nolint:gosec // VerifyConnection replaces the check of the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			// The error omits the server's fingerprint, so that nobody pins a copy of it.
			if sha256.Sum256(state.PeerCertificates[0].Raw) != [sha256.Size]byte(expected) {
				return fmt.Errorf("%w: its fingerprint is not %x", ErrUntrustedCertificate, expected)
			}
			return nil
		},
	}
	return pinned, nil
}

// classifyTransportError returns a [ConnectionError], unless the server was refused for its certificate.
func classifyTransportError(err error) error {
	if _, isUnverified := errors.AsType[*tls.CertificateVerificationError](err); isUnverified {
		return fmt.Errorf("%w: %w", ErrUntrustedCertificate, err)
	} else if errors.Is(err, ErrUntrustedCertificate) {
		return err
	}
	return &ConnectionError{Err: err}
}
