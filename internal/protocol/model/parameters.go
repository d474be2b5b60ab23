package model

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Limits of a job's parameters.
const (
	// MaxArgumentsSize bounds the arguments and the KEY=VALUE variables together, each with a terminating NUL.
	MaxArgumentsSize = 4 << 10
	// MaxArgumentCount bounds the arguments and the variables together.
	MaxArgumentCount    = 128
	MaxSharedInputCount = 8
	// MaxParametersSize is above the size of all valid Parameters.
	MaxParametersSize = MaxArgumentsSize + MaxArgumentCount + 80*MaxSharedInputCount
)

// Parameters is the one encoding of a ParameterValues, and is valid UTF-8. Each entry is a
// letter for its kind, its text and a NUL. The zero value has no entry.
type Parameters string

const (
	argumentEntry    = "a"
	variableEntry    = "e" // KEY=VALUE, in key order
	sharedInputEntry = "s" // the digest in hexadecimal, a colon and the size in decimal
)

// verificationEntry is a whole entry, and the first if there is one.
const verificationEntry = "v\x00"

// NeedsVerification is Decode().NeedsVerification.
func (p Parameters) NeedsVerification() bool { return strings.HasPrefix(string(p), verificationEntry) }

// ParameterValues is the part of a spec besides the program and the input.
type ParameterValues struct {
	Arguments   []string // after the program's name
	Environment map[string]string
	// SharedInputs precede the input on stdin. Each is a blob, whatever its size.
	SharedInputs []BlobRef
	// NeedsVerification lets the job commit only after two devices have had the same result (O6). The program cannot observe it.
	NeedsVerification bool
}

// Validate returns an error if the values exceed a limit, or WASI or JSON cannot represent them.
func (v *ParameterValues) Validate() error {
	texts, size := slices.Clone(v.Arguments), 0
	for key, value := range v.Environment {
		if key == "" || strings.Contains(key, "=") {
			return fmt.Errorf("an environment variable has the name %.60q; expected a nonempty name without =", key)
		}
		texts = append(texts, key+"="+value)
	}
	for _, text := range texts {
		if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
			return fmt.Errorf("an argument or environment variable is %.60q; expected UTF-8 without NUL", text)
		}
		size += len(text) + 1
	}
	switch {
	case len(texts) > MaxArgumentCount || size > MaxArgumentsSize:
		return fmt.Errorf("the job has %d arguments and environment variables of %d bytes; the limits are %d and %d bytes", len(texts), size, MaxArgumentCount, MaxArgumentsSize)
	case len(v.SharedInputs) > MaxSharedInputCount:
		return ErrTooManySharedInputs
	}
	return nil
}

// ErrTooManySharedInputs reports more than MaxSharedInputCount.
var ErrTooManySharedInputs = errors.New("a job may have at most " + strconv.Itoa(MaxSharedInputCount) + " shared inputs")

// Encode requires valid values.
func (v *ParameterValues) Encode() Parameters {
	var encoded strings.Builder
	if v.NeedsVerification {
		encoded.WriteString(verificationEntry)
	}
	for _, argument := range v.Arguments {
		encoded.WriteString(argumentEntry + argument + "\x00")
	}
	if len(v.Environment) > 0 {
		for _, key := range slices.Sorted(maps.Keys(v.Environment)) {
			encoded.WriteString(variableEntry + key + "=" + v.Environment[key] + "\x00")
		}
	}
	for _, ref := range v.SharedInputs {
		encoded.WriteString(sharedInputEntry + hex.EncodeToString(ref.Digest[:]) + ":" + strconv.Itoa(int(ref.Size)) + "\x00")
	}
	return Parameters(encoded.String())
}

// Decode skips malformed entries, which Encode does not produce.
func (p Parameters) Decode() (values ParameterValues) {
	values.NeedsVerification = p.NeedsVerification()
	for remaining := string(p); remaining != ""; {
		var entry string
		entry, remaining, _ = strings.Cut(remaining, "\x00")
		switch kindSize := min(1, len(entry)); entry[:kindSize] {
		case argumentEntry:
			values.Arguments = append(values.Arguments, entry[kindSize:])
		case variableEntry:
			if values.Environment == nil {
				values.Environment = map[string]string{}
			}
			key, value, _ := strings.Cut(entry[kindSize:], "=")
			values.Environment[key] = value
		case sharedInputEntry:
			digestText, sizeText, _ := strings.Cut(entry[kindSize:], ":")
			digest, isDigest := ParseDigest(digestPrefix + digestText)
			size, err := strconv.ParseUint(sizeText, 10, 32)
			if isDigest && err == nil && size <= MaxPayloadSize {
				values.SharedInputs = append(values.SharedInputs, BlobRef{digest, uint32(size)})
			}
		}
	}
	return values
}

// ComputeSharedSize returns the total size of the shared inputs.
func (p Parameters) ComputeSharedSize() (size uint32) {
	for _, ref := range p.Decode().SharedInputs {
		size += ref.Size
	}
	return size
}
