package api

import (
	"embed"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"time"

	"rsc.io/qr"

	"cepheid.example/ceres/client"
)

const (
	defaultSignInLifetime = 12 * time.Hour
	maxSignInLifetime     = 30 * 24 * time.Hour
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' data: blob:; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

//go:embed web openapi.yaml
var assets embed.FS

// pageAssets are static and hold no data, so they need no token: a browser
// cannot send one before it has loaded the page.
var pageAssets = listPageAssets()

func listPageAssets() map[string]handler {
	handlers := map[string]handler{
		"/":          serveAsset("web/index.html", "text/html; charset=utf-8"),
		"/style.css": serveAsset("web/style.css", "text/css; charset=utf-8"),
		"/icon.svg":  serveAsset("web/icon.svg", "image/svg+xml"),
	}
	scripts, _ := fs.Glob(assets, "web/*.js") // fails only for a malformed pattern
	for _, script := range scripts {
		handlers["/"+path.Base(script)] = serveAsset(script, "text/javascript; charset=utf-8")
	}
	return handlers
}

func serveAsset(name, contentType string) handler {
	return func(writer http.ResponseWriter, _ request) error {
		content, err := assets.ReadFile(name)
		if err != nil {
			return err
		}
		header := writer.Header()
		header.Set("Content-Type", contentType)
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache")
		writer.Write(content)
		return nil
	}
}

func (s *Server) postSignIn(writer http.ResponseWriter, request request) error {
	lifetime, err := parseDuration(request.query, "lifetime", defaultSignInLifetime)
	if err != nil {
		return err
	}
	if lifetime < time.Second || lifetime > maxSignInLifetime {
		return newError(client.CodeInvalidRequest, "parameter lifetime is %v; expected 1s to %v", lifetime, maxSignInLifetime)
	}
	expiresAt := time.Now().Add(lifetime).Truncate(time.Second)
	if request.credential.role == roleGuest && request.credential.expiresAt.Before(expiresAt) {
		expiresAt = request.credential.expiresAt // a guest can share its access, but not extend it
	}
	scheme, address, fingerprint := "http", s.address, ""
	if s.web != nil {
		scheme, address, fingerprint = "https", s.web.address, s.web.fingerprint
	}
	host := s.choosePageHost(address.IP)
	token := signGuestToken(s.token, expiresAt)
	// A browser never sends the fragment, so the token stays out of request lines and referrers.
	link := url.URL{Scheme: scheme, Host: net.JoinHostPort(host, strconv.Itoa(address.Port)), Path: "/", Fragment: "token=" + token}
	code, err := qr.Encode(link.String(), qr.M)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, client.SignIn{
		URL: link.String(), Token: token, ExpiresAt: expiresAt.UTC(), CertificateSHA256: fingerprint,
		Loopback: host == "localhost" || net.ParseIP(host).IsLoopback(), QRCode: code.PNG(),
	})
}

// choosePageHost returns the host at which a neighbouring device reaches a listener on listenIP.
func (s *Server) choosePageHost(listenIP net.IP) string {
	if host, _, err := net.SplitHostPort(s.config.Device.GetStatus().Address); err == nil && listenIP.IsUnspecified() {
		return host
	}
	return listenIP.String()
}
