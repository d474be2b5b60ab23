package shared

import (
	"context"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
)

// conflictError matches node.ErrOutputUnavailable, so that clients and the outbox wait, and do not take the name for unpublished.
type conflictError struct{ error }

func (e conflictError) Unwrap() []error { return []error{e.error, node.ErrOutputUnavailable} }

func (f File) checkConflict() error {
	if f.conflict == "" {
		return nil
	}
	return conflictError{newError(client.CodeOutputUnavailable, "a fork or a recovery has left it unknown which version of the shared file %q is the latest, of %s; read each with `ceres shared DIGEST`, "+
		"and then run `ceres publish %[1]s FILE` with the right content, or `ceres unpublish %[1]s`", f.Name, f.conflict)}
}

func (f File) describeContent() string {
	switch {
	case f.conflict != "":
		return f.conflict
	case f.Kind == "":
		return "unpublished"
	}
	return f.Content.Digest.String()
}

// maxConflictLength bounds the contents that a conflict names, which must fit the arguments of a job.
const maxConflictLength = 8

// describeConflict returns the first and the last distinct contents of versions, or "" if they have one and no conflict.
func describeConflict(versions ...entry) string {
	const separator = " and "
	var contents []string
	for _, version := range versions {
		for content := range strings.SplitSeq(parseVersion("", version).describeContent(), separator) {
			if !slices.Contains(contents, content) {
				contents = append(contents, content)
			}
		}
	}
	if len(contents) == 1 {
		return ""
	}
	return strings.Join(slices.Delete(contents, 1, 1+max(0, len(contents)-maxConflictLength)), separator)
}

// recordPublication copies version to a job ID that no other version can take.
func (s *Service) recordPublication(ctx context.Context, name string, version entry) error {
	_, err := s.writeEntry(ctx, publicationPrefix+name+"/"+version.computeHash()+"/", version.index, "", version.values...)
	return err
}

// versionHistory is a cursor that also remembers the versions that the latest one has replaced.
type versionHistory struct {
	cursor  versionCursor
	hashes  map[string]bool
	entries map[int]entry // by index
}

func (h *versionHistory) addEntry(next entry) {
	h.cursor.addEntry(next)
	h.entries[next.index] = next
	if h.cursor.latest.index == next.index {
		h.hashes[next.computeHash()], h.hashes[next.getValue(mergedField)] = true, true
	}
}

// mergePublications takes the recorded versions by name, which must have been listed before the call.
func (s *Service) mergePublications(ctx context.Context, publications map[string][]entry) error {
	names := slices.Collect(maps.Keys(publications))
	_, err := mapConcurrently(len(names), func(index int) (struct{}, error) {
		return struct{}{}, s.mergeHeads(ctx, names[index], findHeads(publications[names[index]]))
	})
	return err
}

// findHeads returns the versions that are the parent of no other, by hash.
func findHeads(versions []entry) map[string]entry {
	heads := map[string]entry{}
	for _, version := range versions {
		heads[version.computeHash()] = version
	}
	for _, version := range versions {
		delete(heads, version.getValue(parentField))
	}
	return heads
}

// mergeHeads appends a version for each head that the latest version does not descend from. It has a conflict unless their contents are equal.
func (s *Service) mergeHeads(ctx context.Context, name string, heads map[string]entry) error {
	hashes := slices.Sorted(maps.Keys(heads))
	slices.SortStableFunc(hashes, func(left, right string) int { return heads[left].index - heads[right].index })
	state := s.getHistoryKey() + hashTexts(hashes...)
	if mergedState, _ := s.mergedHeads.Load(name); mergedState == state {
		return nil
	}
	history := versionHistory{hashes: map[string]bool{}, entries: map[int]entry{}}
	if err := s.visitEntries(ctx, formatVersionLog(name), 0, history.addEntry); err != nil {
		return err
	}
	for _, hash := range hashes {
		head := heads[hash]
		rival, hasRival := history.entries[head.index]
		for !history.hashes[hash] && !rival.isLost() {
			competitors := []entry{history.cursor.latest, head}
			if hasRival && !history.cursor.latest.hasParent() { // the latest version may be of the same side as head
				competitors = append(competitors, rival)
			}
			next := parseVersion(name, history.cursor.latest)
			if conflict := describeConflict(competitors...); conflict != "" {
				next = File{Name: name, conflict: conflict}
			}
			written, err := s.writeSuccessor(ctx, history.cursor, next, hash)
			if err != nil {
				return err
			}
			history.addEntry(written)
		}
	}
	s.mergedHeads.Store(name, state)
	return nil
}
