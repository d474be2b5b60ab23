package api

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
)

const (
	certificateFileName = "web-certificate"
	// Apple's systems refuse a server certificate that is valid for more than 825 days.
	certificateLifetime = 800 * 24 * time.Hour
	// clockTolerance backdates the certificate for a phone whose clock is behind.
	clockTolerance = 7 * 24 * time.Hour
)

// webListener accepts the TCP connections of other devices, which are served with tlsConfig.
type webListener struct {
	net.Listener
	tlsConfig   *tls.Config
	address     *net.TCPAddr
	fingerprint string // SHA-256 of the certificate, as browsers show it
}

func listenForWeb(address, dataDirectory string, now time.Time) (*webListener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open the web address: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	certificate, err := loadOrCreateCertificate(filepath.Join(dataDirectory, certificateFileName), listServedIPs(bound.IP), now)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &webListener{
		Listener:    listener,
		tlsConfig:   &tls.Config{Certificates: []tls.Certificate{certificate}},
		address:     bound,
		fingerprint: fmt.Sprintf("%x", sha256.Sum256(certificate.Certificate[0])),
	}, nil
}

// listServedIPs returns the addresses at which a listener on listenIP is reached.
func listServedIPs(listenIP net.IP) (ips []net.IP) {
	if !listenIP.IsUnspecified() {
		return []net.IP{listenIP}
	}
	addresses, _ := net.InterfaceAddrs() // Android refuses this, and a pinned fingerprint needs no address.
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP {
			ips = append(ips, network.IP)
		}
	}
	return ips
}

// loadOrCreateCertificate keeps a valid certificate across restarts and changes of ips, because
// clients pin it and a browser asks its user about each new one. Without internet access it can only be self-signed.
func loadOrCreateCertificate(path string, ips []net.IP, now time.Time) (tls.Certificate, error) {
	if stored, err := tls.LoadX509KeyPair(path, path); err == nil && now.After(stored.Leaf.NotBefore) && now.Before(stored.Leaf.NotAfter) {
		return stored, nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Ceres node"}, DNSNames: []string{"localhost"}, IPAddresses: ips,
		NotBefore: now.Add(-clockTolerance), NotAfter: now.Add(certificateLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	encodedCertificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, fmt.Errorf("create the web certificate: %w", err)
	}
	content := append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encodedCertificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	if err := atomicfile.Write(path, content); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(content, content)
}
