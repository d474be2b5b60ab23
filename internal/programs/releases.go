package programs

import (
	"strings"
	"sync"
)

var getNamesByDigest = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for _, program := range List() {
		// The list includes the current build, which would take 100 ms to decompress and hash.
		for _, digest := range ListDigests(program.Name) {
			names[digest] = program.Name
		}
	}
	return names
})

// ListDigests returns the digest of each build of the guest name that generate.go has recorded, with the current one last.
// Stored jobs refer to them, so a released one is never removed.
func ListDigests(name string) []string {
	content, _ := embeddedFiles.ReadFile("embedded/" + name + ".digests") // absent before the first build
	return strings.Fields(string(content))
}

// FindName returns the name of the built-in guest whose module has digest
// ("sha256:HEX") in this or an earlier build, and "" for any other module.
func FindName(digest string) string { return getNamesByDigest()[digest] }
