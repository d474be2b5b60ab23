package shared

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

// The values of a version. Earlier releases write only the first three.
const (
	kindField = iota // empty if the version unpublishes the name, or has a conflict
	digestField
	sizeField
	parentField     // the hash of the version that it replaces
	numberField     // File.Version
	nonceField      // tells equal publications on the two sides of a fork apart
	mergedField     // the hash of a competing publication that the version accounts for
	conflictField   // File.conflict
	generationField // the writer's sheet.GetRecoveryEpoch, or versionCursor.generation if that is higher
)

// versionCursor is the state of a name after the first length entries of its log.
type versionCursor struct {
	length int
	latest entry
	// generation is the highest of the versions up to latest. One with a lower generation is from before a recovery, and so older.
	generation model.Epoch
	hasGap     bool // an entry after latest is lost
}

// addEntry lets next replace the latest version only if it is known to be newer. If its parent is
// another version of that generation or it is older, it is skipped. If the order is unknown, the name has a conflict.
func (c *versionCursor) addEntry(next entry) {
	c.length = next.index
	generation, isOrdered := next.getGeneration(), true
	switch {
	case next.isLost():
		c.hasGap = true
		return
	case !next.hasParent():
		isOrdered = c.generation == 0 // an abandoned device may have returned it
	case next.values[parentField] == c.latest.computeHash(), c.hasGap && generation >= c.generation:
	case generation > c.generation:
		isOrdered = false // an abandoned version or the winner of a fork has replaced its parent
	default:
		return
	}
	if !isOrdered {
		next.conflict = describeConflict(c.latest, next)
	}
	c.latest, c.generation, c.hasGap = next, max(c.generation, generation), false
}

// hasParent is false for a version of an earlier release.
func (e *entry) hasParent() bool { return len(e.values) > parentField }

func (e *entry) getGeneration() model.Epoch {
	generation, _ := strconv.ParseUint(e.getValue(generationField), 10, 64) // 0 under an earlier release
	return model.Epoch(generation)
}

func (e *entry) getConflict() string { return cmp.Or(e.conflict, e.getValue(conflictField)) }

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
	file := File{Name: name, Version: version.index, Origin: version.origin, conflict: version.getConflict()}
	if number, err := strconv.Atoi(version.getValue(numberField)); err == nil {
		file.Version = number
	}
	if len(version.values) > sizeField && version.values[kindField] != "" && file.conflict == "" {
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
		if err := s.repairLogs(ctx, &policy); err != nil {
			return versionCursor{}, err
		}
		isComplete := !s.isRepairPartial(&policy) // Another lookup may finish the repair after this one has stopped at a gap.
		cursor, err := s.readVersionLog(ctx, formatVersionLog(name), &policy)
		if err == nil && !isComplete {
			isComplete, err = s.checkLogEnd(ctx, formatVersionLog(name), cursor.length)
		}
		if err != nil || isComplete && s.getHistoryKey() == formatHistoryKey(&policy) {
			return cursor, err
		}
	}
}

// hasSingleHistory reports whether the mesh knows of no fork or recovery, after which a device may return entries.
func hasSingleHistory(policy *model.Policy) bool {
	return len(policy.Forks) == 0 && sheet.GetRecoveryEpoch(*policy) == 0
}

// formatHistoryKey returns a text that changes whenever entries may have been lost or replaced.
func formatHistoryKey(policy *model.Policy) string {
	return fmt.Sprint(sheet.GetRecoveryEpoch(*policy), policy.GetVerificationEpoch(), len(policy.Forks))
}

func (s *Service) getHistoryKey() string {
	policy := s.device.GetView().Policy
	return formatHistoryKey(&policy)
}

// readVersionLog reads each entry once if the mesh has had a fork or a recovery, and otherwise only the last.
// In the former case it stops at a gap: an abandoned device has returned the entries after it, whose parents cannot be checked.
func (s *Service) readVersionLog(ctx context.Context, prefix string, policy *model.Policy) (versionCursor, error) {
	if hasSingleHistory(policy) {
		last, err := s.findLastEntry(ctx, prefix)
		return versionCursor{length: last.index, latest: last}, err
	}
	cacheKey := prefix + formatHistoryKey(policy)
	cached, _ := s.cursors.Load(cacheKey)
	cursor, _ := cached.(versionCursor)
	err := s.visitEntries(ctx, prefix, cursor.length, func(next entry) {
		cursor.addEntry(next)
		s.cursors.Store(cacheKey, cursor)
	})
	return cursor, err
}

// writeVersion makes the content of next the latest version, unless an attempt with requestID has done that.
// Unchanged content gets an entry too, because the other side of a fork may have changed it.
func (s *Service) writeVersion(ctx context.Context, next File, requestID string) (written File, hasChanged bool, err error) {
	historyKey := s.getHistoryKey()
	cursor, err := s.readVersions(ctx, next.Name)
	if err != nil {
		return File{}, false, err
	}
	initialIndex, err := s.recordRequest(ctx, next, requestID, cursor.latest.index)
	if err != nil {
		return File{}, false, err
	}
	entries, err := s.readEntries(ctx, formatVersionLog(next.Name), max(initialIndex-1, 0), cursor.latest.index-1)
	if err != nil {
		return File{}, false, err
	}
	entries = append(entries, cursor.latest)
	// Any version since the first attempt that has this content completes the request.
	index := slices.IndexFunc(entries, func(version entry) bool {
		return next.matchesEntry(version) && (version.index > initialIndex || next.Kind == "")
	})
	var version entry
	switch {
	case index < 0:
		version, err = s.appendVersion(ctx, cursor, next)
	case entries[index].index <= initialIndex:
		return File{}, false, nil // There was nothing to unpublish.
	default:
		version = entries[index]
	}
	if err == nil {
		err = s.recordPublication(ctx, next.Name, version)
	}
	if err == nil && s.getHistoryKey() != historyKey {
		err = newError(client.CodeTimeout, "the mesh was recovered or merged while %q was changed; repeating the request is safe", next.Name)
	}
	return parseVersion(next.Name, version), true, err
}

func (f File) matchesEntry(version entry) bool {
	return parseVersion(f.Name, version).Content == f.Content && version.getConflict() == ""
}

// recordRequest returns the latestIndex of the first attempt with requestID, on whichever device that was.
func (s *Service) recordRequest(ctx context.Context, next File, requestID string, latestIndex int) (int, error) {
	if requestID == "" {
		return latestIndex, nil
	}
	prefix := requestPrefix + hashTexts(requestID, next.Name, next.Content.Digest.String()) + "/"
	record, err := s.writeEntry(ctx, prefix, 1, "", strconv.Itoa(latestIndex))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(record.joinValues())
}

// appendVersion returns a version after cursor that has the content of next.
func (s *Service) appendVersion(ctx context.Context, cursor versionCursor, next File) (entry, error) {
	for {
		if err := checkKind(parseVersion(next.Name, cursor.latest), next.Kind); err != nil {
			return entry{}, err
		}
		written, err := s.writeSuccessor(ctx, cursor, next, "")
		if err != nil {
			return entry{}, err
		}
		cursor.addEntry(written)
		if cursor.latest.index == written.index && next.matchesEntry(written) {
			return written, nil
		}
	}
}

// writeSuccessor writes next after cursor unless that index is taken, and returns the entry there.
func (s *Service) writeSuccessor(ctx context.Context, cursor versionCursor, next File, mergedHash string) (entry, error) {
	number := parseVersion(next.Name, cursor.latest).Version
	if !next.matchesEntry(cursor.latest) {
		number++
	}
	return s.writeEntry(ctx, formatVersionLog(next.Name), cursor.length+1, next.Origin.FileName,
		string(next.Kind), next.Content.Digest.String(), fmt.Sprint(next.Content.Size),
		cursor.latest.computeHash(), strconv.Itoa(number), rand.Text(), mergedHash, next.conflict,
		fmt.Sprint(max(cursor.generation, sheet.GetRecoveryEpoch(s.device.GetView().Policy))))
}

func checkKind(latest File, kind client.SharedKind) error {
	if latest.Kind != "" && kind != "" && latest.Kind != kind {
		return newError(client.CodeInvalidRequest, "%q has the kind %s, and this file the kind %s; choose another name, or unpublish it first", latest.Name, latest.Kind, kind)
	}
	return nil
}
