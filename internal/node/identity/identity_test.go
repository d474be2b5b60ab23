package identity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestInviteRoundTrip(t *testing.T) {
	administrator := NewAdministrator()
	text := administrator.IssueInvite(7).Encode()
	for _, input := range []string{text, "\ufeff " + text + "\r\n", text[:80] + "\n" + text[80:]} {
		invite, err := ParseInvite(input)
		if err != nil {
			t.Fatal(err)
		}
		if invite.Encode() != text || invite.Generation != 7 || invite.Authority != administrator.GetAuthority() {
			t.Errorf("parsed %v, expected generation 7 of mesh %v", invite, administrator.GetAuthority().MeshID())
		}
	}
	if administrator.IssueInvite(7).Encode() != text || administrator.IssueInvite(8).key.Equal(administrator.IssueInvite(7).key) {
		t.Error("expected one fixed invite key for each generation")
	}
	if printed := fmt.Sprintf("%+v", administrator.IssueInvite(7)); !strings.HasPrefix(printed, "invite generation 7 of mesh") {
		t.Errorf("an invite prints as %q, expected its description", printed)
	}
}

func TestInviteErrorsNameCause(t *testing.T) {
	invite := NewAdministrator().IssueInvite(1)
	text := invite.Encode()
	invite.Generation++
	cases := map[string]string{"": "prefix", text[:100]: "length", text + "A": "length", strings.Repeat(" ", 5000): "limit", invite.Encode(): "signature"}
	for index := len(invitePrefix); index < len(text); index++ {
		for _, character := range "A!" {
			if mistyped := text[:index] + string(character) + text[index+1:]; mistyped != text {
				cases[mistyped] = "mistyped"
			}
		}
	}
	for input, expected := range cases {
		if _, err := ParseInvite(input); !errors.Is(err, ErrInvalidInvite) || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseInvite(%q) returned error %v, expected one containing %q", input, err, expected)
		}
	}
}

func TestCheckAdmission(t *testing.T) {
	administrator := NewAdministrator()
	device := NewDevice(administrator.IssueInvite(2))
	keys := []model.PublicKey{{}, device.Key}
	otherKey, otherGeneration := *device, *device
	otherKey.Key[0] ^= 1
	otherGeneration.Certificate.Generation++
	for name, test := range map[string]struct {
		device   *Device
		policy   model.Policy
		expected error
	}{
		"current invite":        {device, model.Policy{InviteGeneration: 2}, nil},
		"new instance":          {device.WithNewInstance(), model.Policy{AbandonedDevices: []model.DeviceID{device.ID}}, nil},
		"retained":              {device, model.Policy{InviteGeneration: 3, RetainedKeys: keys}, nil},
		"recertified":           {device.WithInvite(administrator.IssueInvite(3)), model.Policy{InviteGeneration: 3}, nil},
		"replaced invite":       {device, model.Policy{InviteGeneration: 3}, ErrInviteReplaced},
		"retained and revoked":  {device, model.Policy{RetainedKeys: keys, RevokedKeys: []model.KeyFingerprint{device.ID.GetKeyFingerprint()}}, ErrKeyRevoked},
		"revoked, new instance": {device.WithNewInstance(), model.Policy{RevokedKeys: []model.KeyFingerprint{device.ID.GetKeyFingerprint()}}, ErrKeyRevoked},
		"other mesh":            {NewDevice(NewAdministrator().IssueInvite(2)), model.Policy{}, ErrInvalidCertificate},
		"other key":             {&otherKey, model.Policy{}, ErrInvalidCertificate},
		"other generation":      {&otherGeneration, model.Policy{}, ErrInvalidCertificate},
	} {
		_, err := administrator.GetAuthority().VerifyCertificate(test.device.Key, &test.device.Certificate)
		if test.policy.IsRevoked(test.device.ID) {
			err = ErrKeyRevoked
		}
		err = cmp.Or(err, CheckGeneration(test.device.Key, test.device.Certificate.Generation, &test.policy))
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestGuestInviteKeepsItsKind(t *testing.T) {
	administrator := NewAdministrator()
	for expected, issued := range map[bool]*Invite{false: administrator.IssueInvite(2), true: administrator.IssueGuestInvite(2)} {
		invite, err := ParseInvite(issued.Encode())
		if err != nil {
			t.Fatal(err)
		}
		device := NewDevice(invite)
		_, err = invite.Authority.ParseCertificate(device.Key, device.Certificate.Append(nil))
		if invite.IsGuest != expected || device.IsGuest() != expected || (err != nil) != expected {
			t.Errorf("IsGuest is %t for the invite and %t for its device, whose certificate gives %v; expected %t", invite.IsGuest, device.IsGuest(), err, expected)
		}
	}
	if administrator.IssueInvite(2).key.Equal(administrator.IssueGuestInvite(2).key) {
		t.Error("both invites have one key; expected two")
	}
}

func TestCommandSignature(t *testing.T) {
	administrator := NewAdministrator()
	signed := administrator.SignCommand([]byte("revoke"))
	if authority := administrator.GetAuthority(); !authority.VerifyCommand([]byte("revoke"), signed) ||
		authority.VerifyCommand([]byte("revoke!"), signed) || NewAdministrator().GetAuthority().VerifyCommand([]byte("revoke"), signed) {
		t.Error("expected the signature to verify for its own command and authority only")
	}
}

func TestSharedSecret(t *testing.T) {
	invite := NewAdministrator().IssueInvite(1)
	a, b := NewDevice(invite), NewDevice(invite)
	first, firstErr := a.ComputeSharedSecret(b.Key)
	second, secondErr := b.ComputeSharedSecret(a.Key)
	if err := errors.Join(firstErr, secondErr); err != nil || first != second {
		t.Errorf("the secrets differ, or failed with %v", err)
	}
	if _, err := a.ComputeSharedSecret(model.PublicKey{}); err == nil {
		t.Error("expected an error for a low-order key")
	}
}

func TestKeyFiles(t *testing.T) {
	directory := t.TempDir()
	administratorPath, devicePath := filepath.Join(directory, AdministratorFileName), filepath.Join(directory, DeviceFileName)
	if _, err := LoadDevice(devicePath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected fs.ErrNotExist", err)
	}
	administrator := NewAdministrator()
	invite := administrator.IssueInvite(1)
	device := NewDevice(invite)
	if err := errors.Join(administrator.Save(administratorPath), device.WithNewInstance().Save(devicePath), device.Save(devicePath)); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadAdministrator(administratorPath); err != nil || loaded.IssueInvite(1).Encode() != invite.Encode() {
		t.Errorf("the administrator key differs, or failed with %v", err)
	}
	if loaded, err := LoadDevice(devicePath); err != nil || loaded.ID != device.ID || loaded.Certificate != device.Certificate || loaded.Authority != device.Authority {
		t.Errorf("the device differs, or failed with %v", err)
	}
	if _, err := LoadDevice(administratorPath); !errors.Is(err, ErrCorruptFile) {
		t.Errorf("error is %v, expected ErrCorruptFile", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) != 2 {
		t.Fatalf("the directory holds %v (error %v), expected two files", entries, err)
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || (runtime.GOOS != "windows" && info.Mode().Perm() != 0o600) {
			t.Errorf("%s: expected mode 0600 (error %v)", entry.Name(), err)
		}
	}
	content, err := os.ReadFile(devicePath)
	if err != nil || bytes.Contains(content, invite.key.Seed()) {
		t.Fatalf("the device file holds the invite key, or failed with %v", err)
	}
	for index := range content {
		flipped := bytes.Clone(content)
		flipped[index] ^= 0x10
		for _, damaged := range [][]byte{flipped, content[:index]} {
			if _, err := decodeKeyFile(damaged, deviceFileKind, deviceBodySize); !errors.Is(err, ErrCorruptFile) {
				t.Fatalf("damage at offset %d: error is %v, expected ErrCorruptFile", index, err)
			}
		}
	}
	newer := appendChecksum(append([]byte(deviceFileKind), fileVersion+1))
	if _, err := decodeKeyFile(newer, deviceFileKind, deviceBodySize); err == nil || errors.Is(err, ErrCorruptFile) {
		t.Errorf("error is %v, expected a version error", err)
	}
}

func FuzzParseInvite(f *testing.F) {
	f.Add(NewAdministrator().IssueInvite(1).Encode())
	f.Add(invitePrefix)
	f.Fuzz(func(t *testing.T, text string) {
		invite, err := ParseInvite(text)
		if err != nil {
			return
		}
		device := NewDevice(invite)
		if _, err := invite.Authority.VerifyCertificate(device.Key, &device.Certificate); err != nil {
			t.Errorf("an accepted invite made an invalid certificate: %v", err)
		}
	})
}

func FuzzDecodeKeyFile(f *testing.F) {
	f.Add(append([]byte(administratorFileKind+"\x01"), make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, data := range [][]byte{content, appendChecksum(bytes.Clone(content))} {
			body, err := decodeKeyFile(data, administratorFileKind, 32)
			if err == nil && !bytes.Equal(encodeKeyFile(administratorFileKind, body), data) {
				t.Errorf("accepted the non-canonical file %x", data)
			}
		}
	})
}
