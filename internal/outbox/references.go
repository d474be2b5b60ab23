package outbox

import (
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
)

// splitReferences separates each NAME@DIGEST, with which a client queues a name that it has resolved.
// Any other reference is in both results. digests is nil if there is no such pair.
func splitReferences(references []string) (names, digests []string) {
	hasPair := false
	for _, reference := range references {
		name, text, _ := strings.Cut(reference, "@")
		if digest, isDigest := model.ParseDigest(text); isDigest {
			names, digests, hasPair = append(names, name), append(digests, digest.String()), true
		} else {
			names, digests = append(names, reference), append(digests, reference)
		}
	}
	if !hasPair {
		return references, nil
	}
	return names, digests
}
