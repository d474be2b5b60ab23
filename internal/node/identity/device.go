package identity

import (
	"crypto/ecdh"
	"encoding/binary"
	"fmt"
	"slices"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	privateKeySize = 32
	deviceBodySize = len(Authority{}) + privateKeySize + 8 + CertificateSize
)

// Device is the immutable identity of one data directory.
type Device struct {
	ID          model.DeviceID
	Key         model.PublicKey
	Instance    uint64
	Authority   Authority
	Certificate Certificate
	// RetainedInstance is the Instance that this directory had when the invite was last replaced with it as a member, or 0.
	// It keeps the directory admitted after damage or a fork has given it a new ID. The key file does not hold it.
	RetainedInstance uint64
	privateKey       *ecdh.PrivateKey
}

// NewDevice generates a device key and certifies it with invite. The result holds no secret of the invite.
func NewDevice(invite *Invite) *Device {
	device := assembleDevice(invite.Authority, generateRandomBytes(privateKeySize), generateInstance(), Certificate{})
	return device.WithInvite(invite)
}

// WithInvite returns the same device with a certificate from invite. A device
// whose invite was replaced while it was not a member rejoins this way. The
// caller checks that invite.Authority is the expected one.
func (d *Device) WithInvite(invite *Invite) *Device {
	return assembleDevice(invite.Authority, d.privateKey.Bytes(), d.Instance, invite.CertifyKey(d.Key))
}

// WithCertificate returns the same device with certificate, which the caller has verified.
func (d *Device) WithCertificate(certificate Certificate) *Device {
	return assembleDevice(d.Authority, d.privateKey.Bytes(), d.Instance, certificate)
}

// WithNewInstance returns a new device with the same key and certificate, for a
// data directory that is damaged or has lost a fork.
func (d *Device) WithNewInstance() *Device {
	return assembleDevice(d.Authority, d.privateKey.Bytes(), generateInstance(), d.Certificate)
}

// IsGuest reports whether the certificate is from an invite for attached devices. It verifies signatures.
func (d *Device) IsGuest() bool {
	isGuest, _ := d.Authority.VerifyCertificate(d.Key, &d.Certificate)
	return isGuest
}

// ComputeSharedSecret returns the X25519 secret shared with the holder of peerKey.
func (d *Device) ComputeSharedSecret(peerKey model.PublicKey) ([32]byte, error) {
	publicKey, err := ecdh.X25519().NewPublicKey(peerKey[:])
	if err != nil {
		return [32]byte{}, fmt.Errorf("decode peer key: %w", err)
	}
	secret, err := d.privateKey.ECDH(publicKey)
	if err != nil {
		return [32]byte{}, fmt.Errorf("compute shared secret: %w", err)
	}
	return [32]byte(secret), nil
}

// Encode returns the content of the device's key file, which is secret.
func (d *Device) Encode() []byte {
	body := binary.BigEndian.AppendUint64(slices.Concat(d.Authority[:], d.privateKey.Bytes()), d.Instance)
	return encodeKeyFile(deviceFileKind, d.Certificate.Append(body))
}

// Save writes the identity to path atomically, with mode 0600.
func (d *Device) Save(path string) error { return atomicfile.Write(path, d.Encode()) }

// DecodeDevice reverses Device.Encode.
func DecodeDevice(data []byte) (*Device, error) {
	body, err := decodeKeyFile(data, deviceFileKind, deviceBodySize)
	if err != nil {
		return nil, err
	}
	return decodeDeviceBody(body), nil
}

// LoadDevice reads a file written by Device.Save. The error wraps
// fs.ErrNotExist for a missing file and ErrCorruptFile for a damaged one.
func LoadDevice(path string) (*Device, error) {
	body, err := readKeyFile(path, deviceFileKind, deviceBodySize)
	if err != nil {
		return nil, err
	}
	return decodeDeviceBody(body), nil
}

func decodeDeviceBody(body []byte) *Device {
	certificate := DecodeCertificate([CertificateSize]byte(body[72:]))
	return assembleDevice(Authority(body[:32]), body[32:64], binary.BigEndian.Uint64(body[64:72]), certificate)
}

// NewIncarnation draws a random nonzero incarnation.
func NewIncarnation() model.Incarnation {
	return model.Incarnation(max(1, generateInstance()))
}

func generateInstance() uint64 { return binary.BigEndian.Uint64(generateRandomBytes(8)) }

func assembleDevice(authority Authority, privateKeyBytes []byte, instance uint64, certificate Certificate) *Device {
	privateKey, err := ecdh.X25519().NewPrivateKey(privateKeyBytes)
	if err != nil {
		panic(err) // every 32-byte string is a valid X25519 private key
	}
	key := model.PublicKey(privateKey.PublicKey().Bytes())
	return &Device{
		ID:          model.DeriveDeviceID(key, instance),
		Key:         key,
		Instance:    instance,
		Authority:   authority,
		Certificate: certificate,
		privateKey:  privateKey,
	}
}
