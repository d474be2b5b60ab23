package shared

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// The values of a version are its kind, digest, size and parent. The kind is empty if it unpublishes the name.
// The parent is the hash of the version that it replaces, which earlier releases do not write.
const (
	kindField = iota
	digestField
	sizeField
	parentField
)

// versionCursor is the state of a name after the first length entries of its log.
type versionCursor struct {
	length int
	latest entry
}

// addEntry skips an entry that replaces another version than the latest: the losing side of a fork has written it.
func (c *versionCursor) addEntry(next entry) {
	c.length = next.index
	if len(next.values) <= parentField || next.values[parentField] == c.latest.computeHash() || c.latest.isLost() {
		c.latest = next
	}
}

func (e *entry) computeHash() string {
	return hashTexts(append([]string{strconv.Itoa(e.index)}, e.values...)...)
}

func hashTexts(texts ...string) string {
	hasher := sha256.New()
	for _, text := range texts {
		fmt.Fprintf(hasher, "%d:%s", len(text), text)
	}
	return hex.EncodeToString(hasher.Sum(nil)[:16])
}

func formatVersionLog(name string) string { return versionLogPrefix + name + "/" }

func parseVersion(name string, version entry) File {
	file := File{Name: name, Version: version.index, Origin: version.origin}
	if len(version.values) > sizeField && version.values[kindField] != "" {
		digest, isDigest := model.ParseDigest(version.values[digestField])
		size, err := strconv.ParseUint(version.values[sizeField], 10, 32)
		if isDigest && err == nil {
			file.Kind, file.Content = client.SharedKind(version.values[kindField]), model.BlobRef{Digest: digest, Size: uint32(size)}
		}
	}
	return file
}

// readVersions is linearizable.
func (s *Service) readVersions(ctx context.Context, name string) (versionCursor, error) {
	if err := CheckName(name); err != nil {
		return versionCursor{}, err
	}
	for {
		policy := s.device.GetView().Policy
		if err := s.repairLogs(ctx, policy.AbandonedBefore); err != nil {
			return versionCursor{}, err
		}
		cursor, err := s.readVersionLog(ctx, formatVersionLog(name), &policy)
		if err != nil || s.getHistoryKey() == formatHistoryKey(&policy) {
			return cursor, err
		}
	}
}

// formatHistoryKey returns a text that changes whenever entries may have been lost or replaced.
func formatHistoryKey(policy *model.Policy) string {
	return fmt.Sprint(policy.AbandonedBefore, policy.GetVerificationEpoch(), len(policy.Forks))
}

func (s *Service) getHistoryKey() string {
	policy := s.device.GetView().Policy
	return formatHistoryKey(&policy)
}

// readVersionLog reads each entry once if the mesh has had a fork, and otherwise only the last.
func (s *Service) readVersionLog(ctx context.Context, prefix string, policy *model.Policy) (versionCursor, error) {
	if len(policy.Forks) == 0 {
		last, err := s.findLastEntry(ctx, prefix)
		return versionCursor{last.index, last}, err
	}
	cacheKey := prefix + formatHistoryKey(policy)
	cached, _ := s.cursors.Load(cacheKey)
	cursor, _ := cached.(versionCursor)
	for readCount := 1; ; readCount = min(2*readCount, maxConcurrentNames) {
		entries, err := s.readEntries(ctx, prefix, cursor.length, cursor.length+readCount)
		if err != nil {
			return versionCursor{}, err
		}
		for _, next := range entries {
			if next.index == 0 {
				return cursor, nil
			}
			cursor.addEntry(next)
			s.cursors.Store(cacheKey, cursor)
		}
	}
}

// writeVersion makes the content of next the latest version, unless it is or an attempt with requestID has done that.
func (s *Service) writeVersion(ctx context.Context, next File, requestID string) (written File, hasChanged bool, err error) {
	historyKey := s.getHistoryKey()
	cursor, err := s.readVersions(ctx, next.Name)
	if err != nil {
		return File{}, false, err
	}
	latest := parseVersion(next.Name, cursor.latest)
	initialVersion, err := s.recordRequest(ctx, next, requestID, latest.Version)
	if err != nil {
		return File{}, false, err
	}
	// Any version since the first attempt that has this content completes the request.
	entries, err := s.readEntries(ctx, formatVersionLog(next.Name), max(initialVersion-1, 0), latest.Version-1)
	if err != nil {
		return File{}, false, err
	}
	entries = append(entries, cursor.latest)
	if index := slices.IndexFunc(entries, next.matchesEntry); index >= 0 {
		return parseVersion(next.Name, entries[index]), entries[index].index > initialVersion, nil
	}
	written, err = s.appendVersion(ctx, cursor, next)
	if err == nil && s.getHistoryKey() != historyKey {
		err = newError(client.CodeTimeout, "the mesh was recovered or merged while %q was changed; repeating the request is safe", next.Name)
	}
	return written, true, err
}

func (f File) matchesEntry(version entry) bool {
	return parseVersion(f.Name, version).Content == f.Content
}

// recordRequest returns the latestVersion of the first attempt with requestID, on whichever device that was.
func (s *Service) recordRequest(ctx context.Context, next File, requestID string, latestVersion int) (int, error) {
	if requestID == "" {
		return latestVersion, nil
	}
	prefix := requestPrefix + hashTexts(requestID, next.Name, next.Content.Digest.String()) + "/"
	record, err := s.writeEntry(ctx, prefix, 1, "", strconv.Itoa(latestVersion))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(record.joinValues())
}

func (s *Service) appendVersion(ctx context.Context, cursor versionCursor, next File) (File, error) {
	for !next.matchesEntry(cursor.latest) {
		if err := checkKind(parseVersion(next.Name, cursor.latest), next.Kind); err != nil {
			return File{}, err
		}
		written, err := s.writeEntry(ctx, formatVersionLog(next.Name), cursor.length+1, next.Origin.FileName,
			string(next.Kind), next.Content.Digest.String(), fmt.Sprint(next.Content.Size), cursor.latest.computeHash())
		if err != nil {
			return File{}, err
		}
		cursor.addEntry(written)
	}
	return parseVersion(next.Name, cursor.latest), nil
}

func checkKind(latest File, kind client.SharedKind) error {
	if latest.Kind != "" && kind != "" && latest.Kind != kind {
		return newError(client.CodeInvalidRequest, "%q has the kind %s, and this file the kind %s; choose another name, or unpublish it first", latest.Name, latest.Kind, kind)
	}
	return nil
}
