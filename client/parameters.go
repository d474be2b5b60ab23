package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
)

// Parameters are part of a job's spec. Arguments and Environment together have at most 128 entries and 4 KiB.
type Parameters struct {
	Arguments   []string          `json:"arguments,omitempty"` // after the program's name
	Environment map[string]string `json:"environment,omitempty"`
	// SharedInputs are up to 8 published names or digests. The job's stdin is those files in order, and then its input.
	SharedInputs []string `json:"shared,omitempty"`
	// NeedsVerification lets the job commit only after two devices have had the same result. The program cannot observe it.
	NeedsVerification bool `json:"verify,omitempty"`
}

// ParseEnvironment returns the variables of KEY=VALUE texts, or nil for none.
func ParseEnvironment(texts []string) (environment map[string]string, err error) {
	for _, text := range texts {
		key, value, hasValue := strings.Cut(text, "=")
		if _, isRepeated := environment[key]; isRepeated || !hasValue {
			return nil, fmt.Errorf("a variable is %.60q; expected KEY=VALUE, and each KEY once", text)
		}
		if environment == nil {
			environment = map[string]string{}
		}
		environment[key] = value
	}
	return environment, nil
}

// HasParameters reports whether any parameter is set.
func (p *Parameters) HasParameters() bool { return p.HasProgramParameters() || p.NeedsVerification }

// HasProgramParameters reports whether any parameter that the program can observe is set.
func (p *Parameters) HasProgramParameters() bool {
	return len(p.Arguments)+len(p.Environment)+len(p.SharedInputs) > 0
}

// EqualsParameters reports whether both have the same values. A name differs from its digest.
func (p *Parameters) EqualsParameters(other Parameters) bool {
	return slices.Equal(p.Arguments, other.Arguments) && maps.Equal(p.Environment, other.Environment) && p.NeedsVerification == other.NeedsVerification &&
		slices.Equal(normalizeReferences(p.SharedInputs), normalizeReferences(other.SharedInputs))
}

// DeriveJobID is the function DeriveJobID for a job with these parameters. A name may later mean other
// content, so it returns a random ID unless the program and all shared inputs are digests; see [Client.ResolveParameters].
func (p *Parameters) DeriveJobID(programDigest string, input []byte) string {
	if !isDigest(programDigest) || p.usesLatestClosures() || slices.ContainsFunc(p.SharedInputs, func(reference string) bool { return !isDigest(reference) }) {
		return GenerateJobID()
	}
	values := model.ParameterValues{Arguments: p.Arguments, Environment: p.Environment, NeedsVerification: p.NeedsVerification}
	return hashJob(programDigest, input, string(values.Encode())+strings.Join(normalizeReferences(p.SharedInputs), ""))
}

func hashJob(programDigest string, input []byte, parameters string) string {
	inputDigest := sha256.Sum256(input)
	digest := sha256.Sum256([]byte(normalizeReference(programDigest) + string(inputDigest[:]) + parameters))
	return hex.EncodeToString(digest[:12])
}

// checkKeys refuses what formatQuery would turn into another variable. The node checks the rest.
func (p *Parameters) checkKeys() error {
	for key := range p.Environment {
		if strings.Contains(key, "=") {
			return &Error{Code: CodeInvalidRequest, Message: fmt.Sprintf("an environment variable has the name %.60q; expected a name without =", key)}
		}
	}
	return nil
}

// formatQuery returns the query parameters, each with a leading ampersand.
func (p *Parameters) formatQuery() string {
	if !p.HasParameters() {
		return ""
	}
	query := url.Values{"arg": p.Arguments, "shared": p.SharedInputs}
	for key, value := range p.Environment {
		query.Add("env", key+"="+value)
	}
	if p.NeedsVerification {
		query.Set("verify", "true")
	}
	return "&" + query.Encode()
}
