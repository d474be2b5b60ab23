package datadir

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"cepheid.example/ceres/internal/node/atomicfile"
)

const (
	stampPrefix = "stamp-"
	// copiedStoreName has stampPrefix, so that the admission of the device deletes it.
	copiedStoreName = ReplicaName + "/" + stampPrefix + "copied"
	// TruncatedStoreName marks a store that has lost synced commits, until the same admission.
	TruncatedStoreName = ReplicaName + "/" + stampPrefix + "truncated"
	// KnownCopyName marks any restored or relocated directory until the same admission. An export reads it, from a copy of the files too.
	KnownCopyName = ReplicaName + "/" + stampPrefix + "known-copy"
	// StampInterval bounds the age of a running node's backup that only the commit marker reveals.
	StampInterval = time.Minute
	// fatTimeUnit is the resolution of birth times on FAT and exFAT.
	fatTimeUnit = 10 * time.Millisecond
	// fatTimeTolerance covers the two readings of the clock from which Linux sets an exFAT file's stored and cached birth time.
	fatTimeTolerance = 5 * fatTimeUnit
	// timeZoneUnit divides every offset from UTC. FAT stores local time, so its times shift with the zone of the mount.
	timeZoneUnit     = 15 * time.Minute
	maxTimeZoneShift = 26 * time.Hour
	// fatModificationTimeUnit is the coarsest resolution of modification times.
	fatModificationTimeUnit = 2 * time.Second
	// manifestMarkerPattern matches an empty file that pebble replaces whenever it opens the store.
	manifestMarkerPattern = StoreName + "/marker.manifest.*"
)

// Stamp names an empty file of the replica and a property of it that copying does not
// preserve. A restored backup has the store's record of the stamp, but another file.
// The stamp is replaced at each start and stop and every StampInterval, so that a restore cannot skip it as unchanged.
// A replaced stamp is extended before its deletion, which invalidates its hard links.
type Stamp struct {
	Name string
	fileIdentity
	// Subvolume tells a Btrfs snapshot, which keeps FileIdentity. It is 0 elsewhere, and in disk format 2.
	Subvolume uint64
	// HasCommitMarker is false if Init or an earlier release wrote the record, and so left the marker as it found it.
	HasCommitMarker bool `json:",omitempty"`
}

// fileIdentity tells a file from its copy.
type fileIdentity struct {
	// FileIdentity is 0 if the file system has no such property.
	FileIdentity uint64
	// InodeGeneration takes the place of a FileIdentity of 0. It is 0 if the file system lacks both, and in earlier releases.
	InodeGeneration uint32 `json:",omitempty"`
	// InodeNumber is set on Btrfs, where it takes the place of FileIdentity together with InodeGeneration:
	// before Linux 6.17, the replay of the log after a power cut loses the birth time of a new file.
	InodeNumber uint64 `json:",omitempty"`
}

func identifyFile(path string) (identity fileIdentity, err error) {
	identity.FileIdentity, err = ReadFileIdentity(path)
	if err == nil && readSubvolumeID(path) != 0 {
		identity.InodeNumber, err = readInodeNumber(path)
	}
	if identity.FileIdentity == 0 || identity.InodeNumber != 0 {
		identity.InodeGeneration = readInodeGeneration(path)
	}
	return identity, err
}

// matchesFile takes the result of ReadFileIdentity for path.
func (f fileIdentity) matchesFile(path string, identity uint64) bool {
	if f.InodeNumber != 0 {
		number, err := readInodeNumber(path)
		return err == nil && number == f.InodeNumber && f.InodeGeneration == readInodeGeneration(path)
	}
	if f.InodeGeneration != 0 {
		return f.InodeGeneration == readInodeGeneration(path)
	}
	return isSameFileIdentity(identity, f.FileIdentity)
}

func (d *Directory) getStampPath(name string) string {
	return filepath.Join(d.GetPath(ReplicaName), name)
}

func (d *Directory) CreateStamp() (*Stamp, error) {
	created := &Stamp{Name: stampPrefix + strings.ToLower(rand.Text()), HasCommitMarker: true}
	path := d.getStampPath(created.Name)
	err := atomicfile.Write(path, nil)
	if err == nil {
		created.fileIdentity, err = identifyFile(path)
	}
	if err != nil {
		return nil, fmt.Errorf("create the stamp of the data directory: %w", err)
	}
	created.Subvolume = readSubvolumeID(path)
	return created, nil
}

// inspectFile opens path for writing, which copies the file out of an overlay's lower layer, to which each boot or container may return.
func inspectFile(path string) (info fs.FileInfo, identity uint64, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	info, err = file.Stat()
	if err != nil {
		return nil, 0, err
	}
	identity, err = ReadFileIdentity(path)
	return info, identity, err
}

// IsRestored reports whether the file of recorded is missing, replaced or a copy, or its commit marker restored. Disk format 1 has no stamp, so recorded may be nil.
func (d *Directory) IsRestored(recorded *Stamp, commitCount uint64) (bool, error) {
	if recorded == nil {
		return d.HasEntry(copiedStoreName), nil
	}
	path := d.getStampPath(recorded.Name)
	info, identity, err := inspectFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	isSnapshot := recorded.Subvolume != 0 && recorded.Subvolume != readSubvolumeID(path)
	if isSnapshot || info.Size() > 0 || !recorded.matchesFile(path, identity) {
		return true, nil
	}
	if !recorded.HasCommitMarker {
		return false, nil
	}
	return d.isCommitMarkerRestored(commitCount)
}

// MarkCopiedStore creates copiedStoreName if the store was copied since its last start, for a record without a stamp:
// a copy that keeps an empty file's modification time gives it another birth time.
// It must precede the opening of the store, which replaces that file.
func (d *Directory) MarkCopiedStore() error {
	markers, _ := fs.Glob(os.DirFS(d.Path), manifestMarkerPattern) // fails only on a bad pattern
	if len(markers) == 0 || !IsIdentityBirthTime() {
		return nil
	}
	info, birthTime, err := inspectFile(d.GetPath(markers[len(markers)-1]))
	if err != nil || birthTime == 0 || info.ModTime().Sub(time.Unix(0, int64(birthTime))).Abs() <= fatModificationTimeUnit+fatTimeTolerance {
		return err
	}
	return atomicfile.Write(d.GetPath(copiedStoreName), nil)
}

// isSameFileIdentity compares exactly, unless both values are times with the resolution of FAT.
func isSameFileIdentity(first, second uint64) bool {
	if first == 0 || second == 0 || first%uint64(fatTimeUnit) != 0 || second%uint64(fatTimeUnit) != 0 {
		return first == second
	}
	difference := time.Duration(first - second)
	shift := difference.Round(timeZoneUnit)
	return shift.Abs() <= maxTimeZoneShift && (difference-shift).Abs() <= fatTimeTolerance
}

// DeleteOtherStamps must follow the sync of the record that names current.
func (d *Directory) DeleteOtherStamps(current *Stamp) error {
	entries, err := os.ReadDir(d.GetPath(ReplicaName))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stampPrefix) && entry.Name() != current.Name {
			path := d.getStampPath(entry.Name())
			err = errors.Join(err, invalidateStamp(path), os.Remove(path))
		}
	}
	return err
}

func invalidateStamp(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(1), file.Sync(), file.Close())
}
