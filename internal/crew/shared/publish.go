package shared

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/roadmap"
)

const (
	// maxNameCount leaves the other keys of the catalog to other uses. Unpublished names count too.
	maxNameCount = 1000
	// maxGuestNameCount leaves names to the owners of nodes, whatever guests publish.
	maxGuestNameCount = 800
	// replacesNothing in Publication.Replaces matches no version.
	replacesNothing = "none"
)

var digestPrefixPattern = regexp.MustCompile(`^(sha256:)?[0-9a-f]{8,64}$`)

// Publication is the argument of Publish.
type Publication struct {
	Name     string
	Content  []byte
	FileName string
	// Role is RoleUnpublished if the sender declares none.
	Role Role
	// MapOptions has the answers to the questions about a map. Its other fields are ignored.
	MapOptions roadmap.Options
	// Replaces has the digests, or their first digits, of the contents that the sender has seen under the name.
	// If it is empty, those are its own publication and its last download of the name.
	Replaces []string
	// RequestID is optional. All attempts with one ID, name and content take effect once.
	RequestID string
	// GuestToken is "" for the owner of the node.
	GuestToken string
}

// Result describes a publication.
type Result struct {
	// File has the Version 0 if a later one has replaced it since an earlier attempt.
	File
	Notices []string
}

// HashTexts returns a 64-bit digest of texts.
func HashTexts(texts ...string) uint64 {
	hasher := sha256.New()
	for _, text := range texts {
		fmt.Fprintf(hasher, "%d:%s", len(text), text)
	}
	return binary.BigEndian.Uint64(hasher.Sum(nil))
}

func checkReplaces(replaces []string) error {
	for _, digest := range replaces {
		if !digestPrefixPattern.MatchString(strings.ToLower(digest)) && digest != replacesNothing {
			return newError(client.CodeInvalidRequest, "replaces has %.80q; expected a digest, at least its first 8 digits, or %s", digest, replacesNothing)
		}
	}
	return nil
}

func (p *Publication) checkFields() error {
	switch maxSize := model.MaxPayloadSize - len(copyModule); {
	case len(p.Content) > maxSize:
		return newError(client.CodeTooLarge, "the file has %d bytes; the limit is %d", len(p.Content), maxSize)
	case len(p.Content) == 0:
		return newError(client.CodeInvalidRequest, "the file is empty; expected an input or a program")
	case p.GuestToken != "" && isModule(p.Content):
		return newError(client.CodeForbidden, "publishing a program needs the node's own token, not a guest token")
	}
	return cmp.Or(CheckName(p.Name), checkReplaces(p.Replaces))
}

// Publish makes the content the latest version of the name, unless that has a version which the sender has not seen.
// Unchanged content keeps its version number, but is a new version, because the other side of a fork may have changed the name.
func (s *Service) Publish(ctx context.Context, publication Publication) (Result, error) {
	if err := publication.checkFields(); err != nil {
		return Result{}, err
	}
	source := model.MakeBlobRef(publication.Content)
	writeID := HashTexts(cmp.Or(publication.RequestID, rand.Text()), publication.Name, source.Digest.String())
	sender := File{Name: publication.Name, Origin: s.device.MakeOrigin(publication.FileName)}
	if publication.GuestToken != "" {
		sender.guest = HashTexts(publication.GuestToken) | 1
	}
	var result Result
	written, err := s.writeVersion(ctx, publication.Name, writeID, func(table Table, current Versions) (File, error) {
		if err := checkGuestRights(table, &sender, current); err != nil {
			return File{}, err
		}
		checked, err := s.checkContent(ctx, table, &publication, &sender, new(current.ListPublished().getLatest()))
		if err != nil {
			return File{}, err
		}
		result = Result{File: sender, Notices: checked.notices}
		checked.fillFile(&result.File)
		if err := s.checkSeen(&result.File, current, publication.Replaces); err != nil {
			return File{}, err
		}
		if replaced := current.getLatest(); replaced.Role == RoleClosures && replaced.Content != result.Content {
			result.Notices = append(result.Notices, fmt.Sprintf("the closures of %s no longer apply, unless this file repeats them; "+
				"`ceres closures add` reports a closure without removing any", current.describeVersions()))
		}
		return result.File, s.storeFile(ctx, checked, publication.FileName)
	})
	if err != nil {
		return Result{}, err
	}
	if written == nil {
		written = &File{Name: publication.Name, Role: detectPlainRole(publication.Content), Content: source}
	} else if sender.guest == 0 {
		s.RecordDownload(publication.Name, written.Content)
	}
	result.File = *written
	return result, nil
}

func (s *Service) storeFile(ctx context.Context, checked *checkedContent, fileName string) error {
	if checked.role == RoleProgram {
		if _, err := s.device.PutProgram(ctx, bytes.NewReader(checked.content)); err != nil {
			return err
		}
	}
	contents := [][]byte{checked.content}
	if len(checked.layer) > 0 && !bytes.Equal(checked.layer, checked.content) {
		contents = append(contents, checked.layer)
	}
	_, err := MapConcurrently(contents, func(content []byte) (any, error) { return nil, s.StoreContent(ctx, content, fileName) })
	return err
}

// Unpublish removes a name. Its content stays available by digest. requestID and replaces are as in [Publication].
// Routes go on without a removed map, so its sender must have seen it. A job that names other content fails.
func (s *Service) Unpublish(ctx context.Context, name, requestID string, replaces []string) error {
	if err := checkReplaces(replaces); err != nil {
		return err
	}
	_, err := s.writeVersion(ctx, name, HashTexts(cmp.Or(requestID, rand.Text()), name), func(_ Table, current Versions) (File, error) {
		removal := File{Name: name, Origin: s.device.MakeOrigin("")}
		switch {
		case len(current.ListPublished()) == 0:
			return File{}, newMissingNameError(name)
		case len(replaces) == 0 && !slices.ContainsFunc(current, func(file File) bool { return file.Role.isMap() }):
			return removal, nil
		}
		return removal, s.checkSeen(&removal, current, replaces)
	})
	return err
}

// writeVersion replaces the versions of name by the result of prepare, and calls it again if another write comes first.
// It returns nil if an earlier attempt with writeID has taken effect, and has been replaced.
func (s *Service) writeVersion(ctx context.Context, name string, writeID uint64, prepare func(Table, Versions) (File, error)) (*File, error) {
	if err := CheckName(name); err != nil {
		return nil, err
	}
	table, err := s.ReadTable(ctx)
	// An earlier attempt may lack its barrier, so one more update follows the read in any case.
	for isConfirmed := false; err == nil; isConfirmed = true {
		var change model.CatalogChange
		switch entry := table.Catalog.FindEntry(name); {
		case !entry.HasWrite(writeID):
			change.Writes = []model.CatalogWrite{{Key: name, ID: writeID, Parents: entry.ListVersionIDs()}}
			if err := fillWrite(&change.Writes[0], table, prepare); err != nil {
				return nil, err
			}
		case isConfirmed:
			return findWrittenFile(entry, writeID)
		}
		table.Catalog, err = s.UpdateCatalog(ctx, change)
	}
	return nil, err
}

// findWrittenFile returns nil if the version of writeID has been replaced.
func findWrittenFile(entry *model.CatalogEntry, writeID uint64) (*File, error) {
	index := slices.Index(entry.ListVersionIDs(), writeID)
	if index < 0 {
		return nil, nil
	}
	written, err := decodeFile(entry.Key, entry.Versions[index].Value)
	return &written, err
}

// fillWrite sets the value and the limit of write.
func fillWrite(write *model.CatalogWrite, table Table, prepare func(Table, Versions) (File, error)) error {
	current, err := table.findVersions(write.Key)
	if err != nil {
		return err
	}
	nameCount := countNames(table.Catalog)
	if len(current) == 0 && (nameCount >= maxNameCount || len(table.Catalog) >= model.MaxCatalogKeyCount) {
		return newError(client.CodeInvalidRequest, "the mesh has had %d shared names, and the limit is %d; publish under one of them", nameCount, maxNameCount)
	}
	next, err := prepare(table, current)
	if err != nil {
		return err
	}
	next.Version = current.getLatest().Version
	if next.Content != current.getLatest().Content || current.CheckConflict() != nil {
		next.Version++
	}
	for _, file := range current {
		next.sourceHash = cmp.Or(next.sourceHash, file.sourceHash)
	}
	nameLimit := maxNameCount
	if next.guest != 0 {
		nameLimit = maxGuestNameCount
	}
	write.Value, write.KeyLimit = next.encodeValue(), uint32(len(table.Catalog)-nameCount+nameLimit)
	return nil
}

func countNames(catalog model.Catalog) (count int) {
	for _, entry := range catalog {
		if !strings.HasPrefix(entry.Key, "/") {
			count++
		}
	}
	return count
}

// hasSameSender compares the key of the device, which stays when a fork gives it a new ID.
func (f *File) hasSameSender(other *File) bool {
	return f.guest == other.guest && f.Origin.Device.GetKeyFingerprint() == other.Origin.Device.GetKeyFingerprint()
}

func checkGuestRights(table Table, sender *File, current Versions) error {
	if sender.guest == 0 {
		return nil
	}
	if nameCount := countNames(table.Catalog); len(current) == 0 && nameCount >= maxGuestNameCount {
		return newError(client.CodeForbidden, "the mesh has had %d shared names, so a new one needs the node's own token, not a guest token", nameCount)
	}
	for _, file := range current.ListPublished() {
		if !file.hasSameSender(sender) {
			return newError(client.CodeForbidden, "%q has %s, and a guest token replaces only its own publications; "+
				"choose another name, report a closure, or use the node's own token", file.Name, file.describeVersion())
		}
	}
	return nil
}

// checkSeen refuses next if it would overwrite content that its sender has not seen. Only replaces settles a conflict.
func (s *Service) checkSeen(next *File, current Versions, replaces []string) error {
	downloaded, _ := s.seenDigests.Load(next.Name)
	isImplied := len(replaces) == 0 && current.CheckConflict() == nil
	unseen := slices.DeleteFunc(current.ListPublished(), func(file File) bool {
		return file.Content == next.Content && file.Role == next.Role ||
			isImplied && (file.hasSameSender(next) || next.guest == 0 && downloaded == file.Content.Digest) ||
			slices.ContainsFunc(replaces, func(prefix string) bool {
				return strings.HasPrefix(fmt.Sprintf("%x", file.Content.Digest[:]), strings.TrimPrefix(strings.ToLower(prefix), "sha256:"))
			})
	})
	if len(unseen) == 0 {
		return nil
	}
	remedy := "read it with `ceres shared DIGEST`, and to overwrite it repeat the command with " + current.formatReplacesFlag()
	if unseen[0].Role == RoleClosures && next.Role != RoleUnpublished {
		remedy = "`ceres closures add FILE` adds your closures to it. Or " + remedy
	}
	return newError(client.CodeVersionMismatch, "%q has %s, which this sender has not seen, so nothing was changed; %s", next.Name, unseen.describeVersions(), remedy)
}
