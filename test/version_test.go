//go:build linux

package test

import (
	"strings"
	"testing"
)

func TestVersionAndHelp(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	version := decodeJSON[map[string]string](t, u.runCeres(0, "version", "--json").stdout)["version"]
	requireEqual(t, version != "", true)
	requireEqual(t, strings.Fields(u.runCeres(0, "version").stdout)[1], version)
	u.runCeres(0, "init")
	stopNode := u.startNode("--workers", "0")
	requireEqual(t, u.getStatus().Version, version)
	requireContains(t, u.runCeres(0, "status").stdout, version)
	requireContains(t, u.runCeres(0, "peers").stdout, version)
	requireContains(t, stopNode(), version)

	requireEqual(t, u.runCeres(0, "help").stdout, u.runCeres(0, "--help").stdout)
	requireEqual(t, u.runCeres(0, "help", "export").stdout, u.runCeres(0, "export", "--help").stdout)
	requireContains(t, u.runCeres(2, "help", "exprot").stderr, `did you mean "export"`)
}
