//go:build linux

package test

import (
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
)

func TestCommandsOverHTTPS(t *testing.T) {
	t.Parallel()
	owner := user{t: t, dataDirectory: t.TempDir()}
	owner.runCeres(0, "init")
	owner.startNode("--web", "127.0.0.1:0", "--workers", "1")
	signIn := decodeJSON[client.SignIn](t, owner.runCeres(0, "web", "--json").stdout)
	origin, _, _ := strings.Cut(signIn.URL, "/#")
	remote := user{t: t, dataDirectory: t.TempDir(), environment: []string{
		"CERES_API=" + origin, "CERES_TOKEN_FILE=" + filepath.Join(owner.dataDirectory, client.TokenFileName),
	}}
	requireContains(t, remote.runCeres(2, "status").stderr, "the token was not sent", "--fingerprint")
	requireContains(t, remote.runCeres(2, "status", "--fingerprint", strings.Repeat("0", 64)).stderr, "its fingerprint is not")
	output := strings.Repeat("x", 1<<20)
	pinned := remote.withStdin(copyToStdout+output).runCeres(0, "run", behaviorsProgram, "-", "--fingerprint", signIn.CertificateSHA256)
	requireEqual(t, pinned.stdout == output, true)
	remote.environment = append(remote.environment, "SSL_CERT_FILE="+filepath.Join(owner.dataDirectory, "web-certificate"))
	remote.runCeres(0, "status")
}
