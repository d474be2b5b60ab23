package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// Limits of a job.
const (
	MaxJobIDSize   = 256
	MaxPayloadSize = 8 << 20 // program, shared inputs and input
	MaxOutputSize  = 8 << 20
	MaxStderrSize  = 4 << 10
	MaxMemorySize  = 16 << 20
	MaxCPUTime     = 5 * time.Second
	// MaxInlineSize is the largest input or output that travels inside a record.
	// Larger ones, and all programs, are blobs.
	MaxInlineSize = 32 << 10
)

// ShardCount is the number of units of placement and repair.
const ShardCount = 4096

// Shard is an index below ShardCount.
type Shard uint16

// JobKey is the first 128 bits of the SHA-256 digest of a job ID.
type JobKey [16]byte

// HashJobID returns the key of a job ID.
func HashJobID(id string) JobKey {
	digest := sha256.Sum256([]byte(id))
	return JobKey(digest[:16])
}

// GetShard returns the key's top 12 bits, so a shard is a contiguous key range.
func (k JobKey) GetShard() Shard { return Shard(binary.BigEndian.Uint16(k[:]) >> 4) }

// Compare orders keys bytewise.
func (k JobKey) Compare(other JobKey) int { return bytes.Compare(k[:], other[:]) }

// ValidateJobID returns an error unless id is 1 to MaxJobIDSize bytes of UTF-8.
func ValidateJobID(id string) error {
	if len(id) == 0 || len(id) > MaxJobIDSize {
		return fmt.Errorf("job ID has %d bytes; expected 1 to %d", len(id), MaxJobIDSize)
	}
	if !utf8.ValidString(id) {
		return errors.New("job ID is not valid UTF-8")
	}
	return nil
}

// Digest is a SHA-256 digest.
type Digest [32]byte

const digestPrefix = "sha256:"

func (d Digest) String() string { return digestPrefix + hex.EncodeToString(d[:]) }

// ParseDigest is the inverse of Digest.String.
func ParseDigest(text string) (digest Digest, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(text, digestPrefix)
	if !hasPrefix || len(digits) != hex.EncodedLen(len(digest)) {
		return digest, false
	}
	_, err := hex.Decode(digest[:], []byte(digits))
	return digest, err == nil
}

// BlobRef names a byte string by its content.
type BlobRef struct {
	Digest Digest
	Size   uint32
}

// MakeBlobRef returns the reference to data.
func MakeBlobRef(data []byte) BlobRef {
	return BlobRef{Digest: sha256.Sum256(data), Size: uint32(len(data))}
}

// IsInline reports whether an input or output of this size travels inside its record.
func (r BlobRef) IsInline() bool { return r.Size <= MaxInlineSize }

// Spec is what a job ID is bound to once it is saved.
type Spec struct {
	Program    BlobRef
	Input      BlobRef
	Parameters Parameters
}

// ComputePayloadSize returns the bytes that count towards MaxPayloadSize.
func (s *Spec) ComputePayloadSize() uint32 {
	return s.Program.Size + s.Parameters.ComputeSharedSize() + s.Input.Size
}

// Job is a submission.
type Job struct {
	ID     string
	Spec   Spec
	Input  []byte // set if Spec.Input.IsInline(), until the job has an outcome
	Origin Origin
}

// IsComplete reports whether the job has its input, if that is inline. A job taken from a Done record may not.
func (j *Job) IsComplete() bool {
	return !j.Spec.Input.IsInline() || len(j.Input) == int(j.Spec.Input.Size)
}

// ListBlobs returns the blobs that are needed to run the job.
func (j *Job) ListBlobs() []BlobRef {
	refs := []BlobRef{j.Spec.Program}
	if !j.Spec.Input.IsInline() {
		refs = append(refs, j.Spec.Input)
	}
	for _, ref := range j.Spec.Parameters.Decode().SharedInputs {
		if !slices.Contains(refs, ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}

// Limit names the limit that a job exceeded.
type Limit uint8

// The values of Limit. LimitNone means that the outcome is a result.
const (
	LimitNone Limit = iota
	LimitTime
	LimitMemory
	LimitOutput
)

func (l Limit) String() string { return [...]string{"", "time", "memory", "output"}[l] }

// ExitCodeTrap is the exit code of a guest that trapped.
const ExitCodeTrap = 134

// ExitCodeSelfCheck is the exit code by which a guest reports that its device has computed wrongly (O2).
// It is far outside the range of 0 to 255 that programs use.
const ExitCodeSelfCheck = 0x5E1FC4EC

// Outcome is the product of one execution.
type Outcome struct {
	Limit       Limit
	ExitCode    uint32
	OutputRef   BlobRef
	Output      []byte // set if OutputRef.IsInline()
	Stderr      []byte // the last MaxStderrSize bytes
	CPUMillis   uint32
	Worker      DeviceID
	ExecutionID [16]byte
	// Verifier is the second device with this result if the job asks for verification (O6), and otherwise zero.
	Verifier DeviceID
	// Sequence is about the number of outcomes that the shard held at execution.
	// It orders a shard's outcomes by age, identically on every replica, so that
	// repair can skip the prefix that two replicas share.
	Sequence uint64
}
