package version

import "testing"

func TestShortenModuleVersion(t *testing.T) {
	for moduleVersion, expected := range map[string]string{
		"v0.0.0-20270109013421-9f7235b12345":         "9f7235b",
		"v0.2.1-0.20270109013421-9f7235b12345+dirty": "9f7235b+dirty",
		"v0.2.0-rc.1": "v0.2.0-rc.1",
		"(devel)":     "(devel)",
	} {
		if actual := shortenModuleVersion(moduleVersion); actual != expected {
			t.Errorf("shortenModuleVersion(%q) is %q; expected %q", moduleVersion, actual, expected)
		}
	}
}
