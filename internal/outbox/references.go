package outbox

import (
	"slices"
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

// hasSameParameters compares each shared input by its digest if both entries have one, and otherwise by its name.
func (e *Entry) hasSameParameters(other *Entry) bool {
	parameters, otherParameters := e.Parameters, other.Parameters
	parameters.SharedInputs, otherParameters.SharedInputs = slices.Clone(parameters.SharedInputs), slices.Clone(otherParameters.SharedInputs)
	for index := range min(len(parameters.SharedInputs), len(otherParameters.SharedInputs)) {
		digest, isResolved := e.findSharedDigest(index)
		otherDigest, isOtherResolved := other.findSharedDigest(index)
		if isResolved && isOtherResolved {
			parameters.SharedInputs[index], otherParameters.SharedInputs[index] = digest.String(), otherDigest.String()
		}
	}
	return parameters.EqualsParameters(otherParameters)
}

func (e *Entry) findSharedDigest(index int) (model.Digest, bool) {
	if index < len(e.SharedDigests) {
		return model.ParseDigest(e.SharedDigests[index])
	}
	return model.ParseDigest(e.Parameters.SharedInputs[index])
}
