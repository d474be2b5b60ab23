package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Reasons for which a device is refused.
var (
	ErrInvalidCertificate = errors.New("the device certificate was not issued for this mesh")
	ErrKeyRevoked         = errors.New("the device key has been revoked")
	ErrInviteReplaced     = errors.New("the invite has been replaced by a newer one")
)

type (
	signature       [ed25519.SignatureSize]byte
	invitePublicKey [ed25519.PublicKeySize]byte
)

// CertificateSize is the encoded size of a Certificate in bytes.
const CertificateSize = 4 + ed25519.PublicKeySize + 2*ed25519.SignatureSize

// Certificate is the public signature chain from the administrator key, through
// an invite key, to one device key.
type Certificate struct {
	Generation      uint32
	inviteKey       invitePublicKey
	inviteSignature signature // by the administrator key, over Generation and inviteKey
	deviceSignature signature // by inviteKey, over the device key
}

// Append appends CertificateSize bytes to buffer.
func (c *Certificate) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, c.Generation)
	buffer = append(buffer, c.inviteKey[:]...)
	buffer = append(buffer, c.inviteSignature[:]...)
	return append(buffer, c.deviceSignature[:]...)
}

// DecodeCertificate reverses Append. It verifies nothing.
func DecodeCertificate(data [CertificateSize]byte) Certificate {
	return Certificate{
		Generation:      binary.BigEndian.Uint32(data[:4]),
		inviteKey:       invitePublicKey(data[4:36]),
		inviteSignature: signature(data[36:100]),
		deviceSignature: signature(data[100:]),
	}
}

// verifyInviteKey reports whether the administrator has signed key, and as which kind of invite.
func (a Authority) verifyInviteKey(generation uint32, key invitePublicKey, signed *signature) (isGuest, isValid bool) {
	for _, isGuest := range [...]bool{false, true} {
		if ed25519.Verify(a[:], encodeInviteStatement(generation, key, isGuest), signed[:]) {
			return isGuest, true
		}
	}
	return false, false
}

// VerifyCertificate returns ErrInvalidCertificate unless certificate chains from the authority to key. isGuest is that of its invite.
func (a Authority) VerifyCertificate(key model.PublicKey, certificate *Certificate) (isGuest bool, err error) {
	isGuest, isValid := a.verifyInviteKey(certificate.Generation, certificate.inviteKey, &certificate.inviteSignature)
	if !isValid || !ed25519.Verify(certificate.inviteKey[:], encodeDeviceStatement(key), certificate.deviceSignature[:]) {
		return false, ErrInvalidCertificate
	}
	return isGuest, nil
}

// ParseCertificate decodes the result of Certificate.Append, and verifies it as a member's for key.
func (a Authority) ParseCertificate(key model.PublicKey, data []byte) (Certificate, error) {
	if len(data) != CertificateSize {
		return Certificate{}, ErrInvalidCertificate
	}
	certificate := DecodeCertificate([CertificateSize]byte(data))
	if isGuest, err := a.VerifyCertificate(key, &certificate); isGuest || err != nil {
		return certificate, ErrInvalidCertificate
	}
	return certificate, nil
}

// GetLatestGeneration returns the highest generation that the administrator is known to have used in the history of policy.
func GetLatestGeneration(policy *model.Policy) uint32 {
	return max(policy.CommandGeneration, policy.InviteGeneration, FirstGeneration)
}

// CheckGeneration returns ErrInviteReplaced if policy no longer accepts a
// certificate of that generation for key.
func CheckGeneration(key model.PublicKey, generation uint32, policy *model.Policy) error {
	if generation < policy.InviteGeneration && !containsKey(policy.RetainedKeys, key) {
		return ErrInviteReplaced
	}
	return nil
}

func containsKey(sortedKeys []model.PublicKey, key model.PublicKey) bool {
	_, isFound := slices.BinarySearchFunc(sortedKeys, key, func(a, b model.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	return isFound
}

func encodeInviteStatement(generation uint32, key invitePublicKey, isGuest bool) []byte {
	domain := inviteDomain
	if isGuest {
		domain = guestInviteDomain
	}
	return append(binary.BigEndian.AppendUint32([]byte(domain), generation), key[:]...)
}

func encodeDeviceStatement(key model.PublicKey) []byte {
	return append([]byte(deviceDomain), key[:]...)
}
