package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// Domain separation prefixes: a signature or digest for one purpose is never valid for another.
const (
	meshIDDomain     = "ceres mesh id v1\x00"
	inviteSeedDomain = "ceres invite seed v1\x00"
	inviteDomain     = "ceres invite v1\x00"
	// An invite for attached devices has other domains, so that its certificates keep their size and still show their kind.
	guestInviteSeedDomain = "ceres guest invite seed v1\x00"
	guestInviteDomain     = "ceres guest invite v1\x00"
	deviceDomain          = "ceres device v1\x00"
	commandDomain         = "ceres command v1\x00"
)

// FirstGeneration is the generation of the invite of a new mesh.
const FirstGeneration uint32 = 1

// MeshID identifies a mesh. It is public.
type MeshID [16]byte

func (id MeshID) String() string { return hex.EncodeToString(id[:]) }

// Authority is the administrator's Ed25519 public key, the root of trust of a mesh.
type Authority [ed25519.PublicKeySize]byte

// MeshID returns the ID of the mesh that the authority governs.
func (a Authority) MeshID() MeshID {
	digest := sha256.Sum256(append([]byte(meshIDDomain), a[:]...))
	return MeshID(digest[:16])
}

// VerifyCommand reports whether signature came from Administrator.SignCommand for command.
func (a Authority) VerifyCommand(command, signature []byte) bool {
	return ed25519.Verify(a[:], append([]byte(commandDomain), command...), signature)
}

// Administrator holds the private key that issues invites and signs policy changes.
type Administrator struct {
	key ed25519.PrivateKey
}

// NewAdministrator generates the administrator key of a new mesh.
func NewAdministrator() *Administrator {
	return &Administrator{key: ed25519.NewKeyFromSeed(generateRandomBytes(ed25519.SeedSize))}
}

// GetAuthority returns the public key.
func (a *Administrator) GetAuthority() Authority { return Authority(a.key[ed25519.SeedSize:]) }

// SignCommand signs an administrative command, such as a revocation.
func (a *Administrator) SignCommand(command []byte) []byte {
	return ed25519.Sign(a.key, append([]byte(commandDomain), command...))
}

// IssueInvite returns the invite of a generation. The result is deterministic,
// so the current invite can be shown again without being stored.
func (a *Administrator) IssueInvite(generation uint32) *Invite {
	return a.deriveInvite(inviteSeedDomain, generation, false)
}

// IssueGuestInvite is IssueInvite for attached devices with a guest's rights.
func (a *Administrator) IssueGuestInvite(generation uint32) *Invite {
	return a.deriveInvite(guestInviteSeedDomain, generation, true)
}

func (a *Administrator) deriveInvite(seedDomain string, generation uint32, isGuest bool) *Invite {
	derivation := hmac.New(sha256.New, a.key.Seed())
	derivation.Write(binary.BigEndian.AppendUint32([]byte(seedDomain), generation))
	invite := &Invite{Authority: a.GetAuthority(), Generation: generation, IsGuest: isGuest, key: ed25519.NewKeyFromSeed(derivation.Sum(nil))}
	invite.signature = signature(ed25519.Sign(a.key, encodeInviteStatement(generation, invite.getPublicKey(), isGuest)))
	return invite
}

// Save writes the key to path atomically, with mode 0600.
func (a *Administrator) Save(path string) error {
	return writeKeyFile(path, administratorFileKind, a.key.Seed())
}

// LoadAdministrator reads a file written by Administrator.Save. The error wraps
// fs.ErrNotExist for a missing file and ErrCorruptFile for a damaged one.
func LoadAdministrator(path string) (*Administrator, error) {
	seed, err := readKeyFile(path, administratorFileKind, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return &Administrator{key: ed25519.NewKeyFromSeed(seed)}, nil
}

func generateRandomBytes(size int) []byte {
	buffer := make([]byte, size)
	_, _ = rand.Read(buffer) // documented never to return an error
	return buffer
}
