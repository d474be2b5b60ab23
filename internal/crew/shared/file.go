package shared

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Role says what the content of a name must be. Its values are stored.
type Role uint8

// The values of Role.
const (
	RoleUnpublished Role = iota
	RoleData             // any input
	RoleProgram
	RoleRoads
	RoleClosures
)

var roleNames = []string{"", "data", "program", "roads", "closures"}

func (r Role) String() string { return roleNames[r] }

// ParseRole returns RoleUnpublished for "".
func ParseRole(text string) (role Role, isValid bool) {
	index := slices.Index(roleNames, text)
	return Role(max(index, 0)), index >= 0
}

func (r Role) isMap() bool { return r == RoleRoads || r == RoleClosures }

// File is one version of a name.
type File struct {
	Name string
	Role Role
	// IsRoleDeclared is false if Role was taken from the content.
	IsRoleDeclared bool
	Content        model.BlobRef
	// Layer is the compiled form of a file with RoleClosures, and of one with RoleRoads whose Content is text.
	Layer   model.BlobRef
	Version int
	Origin  model.Origin

	// guest identifies the guest token of the publisher, or is 0.
	guest uint64
	// sourceHash identifies the records of earlier releases that this version or an ancestor was converted from, or is 0.
	sourceHash uint64
}

// storedFile starts the value of a catalog version, in big-endian order. Origin.DeviceName and Origin.FileName follow.
type storedFile struct {
	Role              Role
	IsRoleDeclared    bool
	Content, Layer    model.BlobRef
	Version           uint32
	Guest, SourceHash uint64
	Device            model.DeviceID
	UnixSeconds       uint32
	DeviceNameSize    uint8
}

const maxDeviceNameSize = 28

func (f *File) encodeValue() string {
	deviceName := truncateText(f.Origin.DeviceName, maxDeviceNameSize)
	value, _ := binary.Append(nil, binary.BigEndian, storedFile{ // fails only for a type of variable size
		f.Role, f.IsRoleDeclared, f.Content, f.Layer, uint32(f.Version), f.guest, f.sourceHash, f.Origin.Device, f.Origin.UnixSeconds, uint8(len(deviceName)),
	})
	value = append(value, deviceName...)
	return string(value) + truncateText(f.Origin.FileName, model.MaxCatalogValueSize-len(value))
}

func truncateText(text string, maxSize int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxSize)], "")
}

func decodeFile(name, value string) (File, error) {
	var stored storedFile
	size, err := binary.Decode([]byte(value), binary.BigEndian, &stored)
	if err != nil || stored.Role > RoleClosures || size+int(stored.DeviceNameSize) > len(value) {
		return File{}, fmt.Errorf("the version of %q has %d bytes in an unknown format", name, len(value))
	}
	deviceName, fileName := value[size:][:stored.DeviceNameSize], value[size:][stored.DeviceNameSize:]
	return File{
		Name: name, Role: stored.Role, IsRoleDeclared: stored.IsRoleDeclared, Content: stored.Content, Layer: stored.Layer, Version: int(stored.Version),
		Origin: model.Origin{Device: stored.Device, UnixSeconds: stored.UnixSeconds, DeviceName: deviceName, FileName: fileName},
		guest:  stored.Guest, sourceHash: stored.SourceHash,
	}, nil
}

// formatShortDigest returns the start of the file's digest, which Publication.Replaces accepts.
func (f *File) formatShortDigest() string { return fmt.Sprintf("%x", f.Content.Digest[:6]) }

func (f *File) describeVersion() string {
	text := fmt.Sprintf("version %d (%s", f.Version, f.Content.Digest)
	if f.Role == RoleUnpublished {
		text = "its removal (unpublished"
	}
	if f.Origin.UnixSeconds != 0 {
		text += fmt.Sprintf(", sent %s by %s", time.Unix(int64(f.Origin.UnixSeconds), 0).UTC().Format(time.RFC3339), f.describeSender())
	}
	if f.Origin.FileName != "" {
		text += fmt.Sprintf(" from %q", f.Origin.FileName)
	}
	return text + ")"
}

func (f *File) describeSender() string {
	sender := f.Origin.DeviceName
	if sender == "" {
		sender = f.Origin.Device.String()
	}
	if f.guest != 0 {
		return "a guest of " + sender
	}
	return sender
}

// Versions are the unordered versions of one name, the highest number first.
type Versions []File

func decodeVersions(entry *model.CatalogEntry) (versions Versions, err error) {
	for _, version := range entry.ListVersions() {
		file, err := decodeFile(entry.Key, version.Value)
		if err != nil {
			return nil, err
		}
		versions = append(versions, file)
	}
	slices.SortStableFunc(versions, func(left, right File) int { return right.Version - left.Version })
	return versions, nil
}

// getLatest returns the zero File for an unused name.
func (v Versions) getLatest() File {
	if len(v) == 0 {
		return File{}
	}
	return v[0]
}

// ListPublished omits the removals.
func (v Versions) ListPublished() Versions {
	return slices.DeleteFunc(slices.Clone(v), func(file File) bool { return file.Role == RoleUnpublished })
}

// CheckConflict returns an error unless all versions have one content and role.
func (v Versions) CheckConflict() error {
	if !slices.ContainsFunc(v, func(file File) bool { return file.Content != v[0].Content || file.Role != v[0].Role }) {
		return nil
	}
	return NewUnavailableError("a fork or a recovery has left it unknown which version of the shared file %q is the latest, of %s; "+
		"read each with `ceres shared DIGEST`, and then run `ceres publish %[1]s FILE %[3]s` with the right content, or `ceres unpublish %[1]s %[3]s`",
		v[0].Name, v.describeVersions(), v.formatReplacesFlag())
}

func (v Versions) describeVersions() string {
	var texts []string
	for _, file := range v {
		texts = append(texts, file.describeVersion())
	}
	return strings.Join(texts, " and ")
}

func (v Versions) formatReplacesFlag() string {
	var digests []string
	for _, file := range v.ListPublished() {
		digests = append(digests, file.formatShortDigest())
	}
	slices.Sort(digests)
	return "--replaces " + strings.Join(slices.Compact(digests), ",")
}
