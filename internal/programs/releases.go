package programs

import (
	"maps"
	"sync"

	"cepheid.example/ceres/internal/model"
)

// releasedNames maps the digest of each released module to its program's name.
// Stored jobs refer to these digests, so every release adds its own and none is removed.
var releasedNames = map[string]string{
	// 0.1.0 (2bec1dc)
	"sha256:cf13c6c61b66f7cb36b28785587be1b4adf75a6eb5eacb1dc572c4d1922296e7": "tally",
	"sha256:00cd151ec09e7a8db717bcfc1860bdb18fee594367abaaceeb2ea95eba65a2cc": "route",
	"sha256:1174934da530f6b17eefcacae88b92afb441cc7c9e3cd9097ea9cfedfbbe9f76": "triage",
	"sha256:469d5a54cd4be8260ea8e6b6bfffb8f2122b4c0461c3f546d07b955f5bde7cfc": "checksum",
	"sha256:f064c9578c1039b3c8cec52086963d15860b922f601b79bfcff3689e5959a372": "spin",
	// 53b4c6b
	"sha256:eb2f1e984c5ae536f1d17d2c360e8b6ad131ed709cd668dcd184e522753b05c3": "tally",
	"sha256:ecbde20ddc59b9f7b3fb24986d5562e8eaecefe5ec4a38c0719299f20c3874cc": "route",
	"sha256:cbe650120b854cde2ca9fafd35929974294fb854a7cf7491e71b018641a5897e": "triage",
}

var getNamesByDigest = sync.OnceValue(func() map[string]string {
	names := maps.Clone(releasedNames)
	for _, program := range List() {
		module, err := Load(program.Name)
		if err != nil {
			panic(err) // The module is part of this executable.
		}
		names[model.MakeBlobRef(module).Digest.String()] = program.Name
	}
	return names
})

// FindName returns the name of the built-in guest whose module has digest
// ("sha256:HEX") in this build or in a release, and "" for any other module.
func FindName(digest string) string { return getNamesByDigest()[digest] }
