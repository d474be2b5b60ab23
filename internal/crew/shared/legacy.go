package shared

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/protocol/model"
)

// Earlier releases kept the versions of a name as the jobs logPrefix+NAME/INDEX, whose arguments are the fields below.
// The later of them repeated each as recordPrefix+NAME/HASH/INDEX, which the other side of a fork cannot take.
// This file finds the versions that they would have returned. It is a pure function of those jobs.
const (
	logPrefix    = model.SharedFilePrefix + "version/"
	recordPrefix = model.SharedFilePrefix + "publication/"
	// removedContent stands for the digest of a version that unpublishes its name.
	removedContent = "unpublished"
)

// The first release with shared files wrote only the first three fields.
const (
	kindField = iota // empty if the version unpublishes the name, or has a conflict
	digestField
	sizeField
	parentField // the hash of the version that it replaces
	numberField
	_               // a nonce
	mergedField     // the hash of a competing version that it accounts for
	conflictField   // the competing contents, joined by " and "
	generationField // the epoch of the last recovery that the writer knew of
)

type logEntry struct {
	index  int // 0 before the first
	values []string
	origin model.Origin
}

// legacyName holds all known jobs of one name.
type legacyName struct {
	entries map[int]logEntry
	records []logEntry
	// rivals are the records that compete with the log, unless it accounts for them.
	rivals []logEntry
}

// legacyVersion is one content of an entry. An entry with a conflict has several.
type legacyVersion struct {
	logEntry
	content string // a digest or removedContent
}

func (e *logEntry) getValue(field int) string {
	if field >= len(e.values) {
		return ""
	}
	return e.values[field]
}

func (e *logEntry) isLost() bool { return slices.Equal(e.values, []string{model.LostEntryValue}) }

func (e *logEntry) computeHash() string {
	hasher := sha256.New()
	for _, text := range append([]string{strconv.Itoa(e.index)}, e.values...) {
		fmt.Fprintf(hasher, "%d:%s", len(text), text)
	}
	return hex.EncodeToString(hasher.Sum(nil)[:16])
}

func (e *logEntry) listVersions() (versions []legacyVersion) {
	contents := e.getValue(conflictField)
	if contents == "" && e.getValue(kindField) != "" {
		contents = e.getValue(digestField)
	}
	for content := range strings.SplitSeq(cmp.Or(contents, removedContent), " and ") {
		versions = append(versions, legacyVersion{*e, content})
	}
	return versions
}

func (v *legacyVersion) computeID() uint64 { return HashTexts(v.computeHash(), v.content) }

// getLastIndex returns the highest index of which an entry or a record is known.
func (n *legacyName) getLastIndex() (lastIndex int) {
	for _, entry := range slices.AppendSeq(slices.Clone(n.records), maps.Values(n.entries)) {
		lastIndex = max(lastIndex, entry.index)
	}
	return lastIndex
}

// resolveVersions returns the unordered latest versions, and the ones that they replace, newest first.
func (n *legacyName) resolveVersions() (latest, replaced []legacyVersion) {
	var last logEntry
	generation, previousIndex, hasGap, accountedHashes := uint64(0), 0, false, map[string]bool{}
	for _, index := range slices.Sorted(maps.Keys(n.entries)) {
		next := n.entries[index]
		nextGeneration, _ := strconv.ParseUint(next.getValue(generationField), 10, 64) // 0 if the field is missing
		hasGap, previousIndex = hasGap || index > previousIndex+1 || next.isLost(), index
		isOrdered := true
		switch {
		case next.isLost():
			continue
		case len(next.values) <= parentField:
			isOrdered = generation == 0 // An abandoned device may have returned it.
		case next.values[parentField] == last.computeHash(), hasGap && nextGeneration >= generation:
		case nextGeneration > generation:
			isOrdered = false // An abandoned version or the winner of a fork has replaced its parent.
		default:
			continue // It is from before a recovery, or from the losing side of a fork.
		}
		if isOrdered {
			latest, replaced = nil, append(replaced, latest...)
		}
		latest, last, generation, hasGap = append(latest, next.listVersions()...), next, max(generation, nextGeneration), false
		accountedHashes[next.computeHash()], accountedHashes[next.getValue(mergedField)] = true, true
	}
	for _, rival := range n.rivals {
		accountedHashes[rival.getValue(parentField)] = true
	}
	for _, rival := range n.rivals {
		switch entry := n.entries[rival.index]; {
		case slices.ContainsFunc(latest, func(version legacyVersion) bool { return version.computeHash() == rival.computeHash() }):
		case accountedHashes[rival.computeHash()] || entry.isLost():
			replaced = append(replaced, rival.listVersions()...)
		default:
			latest = append(latest, rival.listVersions()...)
			if entry.index > 0 && len(last.values) <= parentField { // Without parents, the last entry may be of the rival's side.
				latest = append(latest, entry.listVersions()...)
			}
		}
	}
	slices.SortStableFunc(replaced, func(left, right legacyVersion) int { return right.index - left.index })
	return latest, replaced
}

// makeFile returns version without its role as a map. A conflict names no kind or size, so they come from the entry that has the content.
func (n *legacyName) makeFile(name string, version legacyVersion) File {
	file, source := File{Name: name, Version: version.index}, version.logEntry
	if number, err := strconv.Atoi(version.getValue(numberField)); err == nil {
		file.Version = number
	}
	for _, entry := range slices.AppendSeq(slices.Concat(n.records, n.rivals), maps.Values(n.entries)) {
		if source.getValue(kindField) == "" && entry.getValue(kindField) != "" && entry.getValue(digestField) == version.content {
			source = entry
		}
	}
	file.Origin = source.origin
	if digest, isDigest := model.ParseDigest(version.content); isDigest {
		size, _ := strconv.ParseUint(source.getValue(sizeField), 10, 32) // 0 if only a conflict names the content
		file.Role, file.Content = RoleData, model.BlobRef{Digest: digest, Size: uint32(size)}
		if source.getValue(kindField) == RoleProgram.String() {
			file.Role = RoleProgram
		}
	}
	return file
}
