package identity

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	invitePrefix   = "ceres1-" // the digit is the format version
	inviteBodySize = len(Authority{}) + 4 + ed25519.SeedSize + ed25519.SignatureSize
	// maxInviteTextSize bounds the input of ParseInvite, white space included.
	maxInviteTextSize = 4096
)

var inviteEncoding = base64.RawURLEncoding.Strict()

// ErrInvalidInvite is wrapped by every error of ParseInvite.
var ErrInvalidInvite = errors.New("invalid invite")

// Invite is the secret that admits any number of devices to a mesh.
type Invite struct {
	Authority  Authority
	Generation uint32
	// IsGuest means that it admits only attached devices, with a guest's rights.
	IsGuest   bool
	key       ed25519.PrivateKey
	signature signature // by the administrator
}

// Encode returns the one-line text form, which is secret.
func (i *Invite) Encode() string {
	body := slices.Concat(i.Authority[:], binary.BigEndian.AppendUint32(nil, i.Generation), i.key.Seed(), i.signature[:])
	return invitePrefix + inviteEncoding.EncodeToString(appendChecksum(body))
}

// String describes the invite without its secret, so that logging one leaks nothing.
func (i *Invite) String() string {
	return fmt.Sprintf("invite generation %d of mesh %s", i.Generation, i.Authority.MeshID())
}

// ParseInvite decodes and verifies the output of Encode. It ignores white space
// and a byte-order mark. Its errors never contain the text.
func ParseInvite(text string) (*Invite, error) {
	if len(text) > maxInviteTextSize {
		return nil, fmt.Errorf("%w: size is %d bytes, limit is %d", ErrInvalidInvite, len(text), maxInviteTextSize)
	}
	text = strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), "")
	encoded, hasPrefix := strings.CutPrefix(text, invitePrefix)
	if !hasPrefix {
		return nil, fmt.Errorf("%w: expected the prefix %q", ErrInvalidInvite, invitePrefix)
	}
	if expected := len(invitePrefix) + inviteEncoding.EncodedLen(inviteBodySize+checksumSize); len(text) != expected {
		return nil, fmt.Errorf("%w: length is %d characters, expected %d; copy the whole line", ErrInvalidInvite, len(text), expected)
	}
	data, err := inviteEncoding.DecodeString(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: a character is mistyped: %w", ErrInvalidInvite, err)
	}
	body, isIntact := removeChecksum(data)
	if !isIntact {
		return nil, fmt.Errorf("%w: checksum mismatch; a character is mistyped", ErrInvalidInvite)
	}
	invite := &Invite{
		Authority:  Authority(body[:32]),
		Generation: binary.BigEndian.Uint32(body[32:36]),
		key:        ed25519.NewKeyFromSeed(body[36:68]),
		signature:  signature(body[68:]),
	}
	var isValid bool
	if invite.IsGuest, isValid = invite.Authority.verifyInviteKey(invite.Generation, invite.getPublicKey(), &invite.signature); !isValid {
		return nil, fmt.Errorf("%w: the administrator's signature does not verify", ErrInvalidInvite)
	}
	return invite, nil
}

func (i *Invite) getPublicKey() invitePublicKey { return invitePublicKey(i.key[ed25519.SeedSize:]) }

// CertifyKey returns the certificate that admits the device with key under this invite.
func (i *Invite) CertifyKey(key model.PublicKey) Certificate {
	return Certificate{
		Generation: i.Generation, inviteKey: i.getPublicKey(), inviteSignature: i.signature,
		deviceSignature: signature(ed25519.Sign(i.key, encodeDeviceStatement(key))),
	}
}
