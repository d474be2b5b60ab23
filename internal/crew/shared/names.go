package shared

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxNameCount bounds the reads of a listing. Unpublished names count too.
	maxNameCount = 1000
	// maxGuestNameCount leaves names to the owners of nodes, whatever guests publish.
	maxGuestNameCount  = 800
	maxConcurrentNames = 16
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// File is the latest version of a name. Its Kind is empty if there is none, or the name was unpublished.
type File struct {
	Name    string
	Kind    client.SharedKind
	Content model.BlobRef
	Version int
	Origin  model.Origin

	conflict string // the competing versions, if a fork or a recovery has left several
}

// CheckName returns an error unless a file can be published as name.
func CheckName(name string) error {
	switch {
	case !namePattern.MatchString(name):
		return newError(client.CodeInvalidRequest, "the name is %.256q; expected 1 to 64 of a-z, 0-9, '.', '_' and '-', starting with a letter or digit", name)
	case isBuiltin(name):
		return newError(client.CodeInvalidRequest, "the name %q belongs to a built-in program; choose another", name)
	}
	return nil
}

func isBuiltin(name string) bool {
	return slices.ContainsFunc(programs.List(), func(program programs.Program) bool { return program.Name == name })
}

func (s *Service) readLatestVersion(ctx context.Context, name string) (File, error) {
	cursor, err := s.readVersions(ctx, name)
	return parseVersion(name, cursor.latest), err
}

func (s *Service) findFile(ctx context.Context, name string) (File, error) {
	file, err := s.readLatestVersion(ctx, name)
	if err == nil && file.Kind == "" {
		err = cmp.Or(file.checkConflict(), newMissingNameError(name))
	}
	return file, err
}

// Publication is the argument of Publish.
type Publication struct {
	Name     string
	Content  []byte
	FileName string
	// RequestID is optional. All attempts with one ID, name and content take effect once.
	RequestID string
	IsByGuest bool
}

// Publish makes the content the latest version of the name. Unchanged content keeps its version number.
// A name keeps its kind until it is unpublished.
func (s *Service) Publish(ctx context.Context, publication Publication) (File, error) {
	name, content := publication.Name, publication.Content
	if maxSize := model.MaxPayloadSize - len(copyModule); len(content) > maxSize {
		return File{}, newError(client.CodeTooLarge, "the file has %d bytes; the limit is %d", len(content), maxSize)
	}
	if len(content) == 0 {
		return File{}, newError(client.CodeInvalidRequest, "the file is empty; expected an input or a program")
	}
	kind, ref := ClassifyContent(content), model.MakeBlobRef(content)
	latest, err := s.readLatestVersion(ctx, name)
	if err == nil {
		err = checkKind(latest, kind)
	}
	if err == nil && kind == client.SharedProgram {
		_, err = s.device.PutProgram(ctx, bytes.NewReader(content))
	}
	if err != nil {
		return File{}, err
	}
	var steps errgroup.Group
	steps.Go(func() error { return s.addName(ctx, name, publication.IsByGuest) })
	steps.Go(func() error { return s.storeContent(ctx, ref, content, publication.FileName) })
	err = steps.Wait()
	if err != nil {
		return File{}, err
	}
	file, _, err := s.writeVersion(ctx, File{Name: name, Kind: kind, Content: ref, Origin: model.Origin{FileName: publication.FileName}}, publication.RequestID)
	return file, err
}

// ClassifyContent takes whatever starts like a WebAssembly module for a program.
func ClassifyContent(content []byte) client.SharedKind {
	if bytes.HasPrefix(content, []byte("\x00asm")) {
		return client.SharedProgram
	}
	return client.SharedInput
}

// Unpublish removes a name. Its content stays available by digest. requestID is as in [Publication].
func (s *Service) Unpublish(ctx context.Context, name, requestID string) error {
	_, hasChanged, err := s.writeVersion(ctx, File{Name: name}, requestID)
	if err == nil && !hasChanged {
		return newMissingNameError(name)
	}
	return err
}

func newMissingNameError(name string) error {
	return newError(client.CodeSharedMissing, "nothing is published as %q; `ceres shared` lists the names, and `ceres publish` adds one", name)
}

// addName checks the limits at each index, because concurrent calls read the same length.
func (s *Service) addName(ctx context.Context, name string, isByGuest bool) error {
	names, err := s.readNames(ctx)
	for err == nil && !slices.Contains(names, name) {
		switch {
		case len(names) >= maxNameCount:
			return newError(client.CodeInvalidRequest, "the mesh has had %d shared names, which is the limit; publish under one of them", len(names))
		case len(names) >= maxGuestNameCount && isByGuest:
			return newError(client.CodeForbidden, "the mesh has had %d shared names, so a new one needs the node's own token, not a guest token", len(names))
		}
		var written entry
		written, err = s.writeEntry(ctx, nameLog, len(names)+1, "", name)
		names = append(names, written.joinValues())
	}
	return err
}

// readNames returns the entries of the name log, with an invalid name for a lost one. A name may repeat.
func (s *Service) readNames(ctx context.Context) ([]string, error) {
	policy := s.device.GetView().Policy
	if err := s.repairLogs(ctx, &policy); err != nil {
		return nil, err
	}
	last, err := s.findLastEntry(ctx, nameLog)
	if err != nil {
		return nil, err
	}
	return mapConcurrently(last.index, func(index int) (string, error) {
		next, err := s.readEntry(ctx, nameLog, index+1)
		return next.joinValues(), err
	})
}

// findNames adds to readNames the names whose entry was lost or replaced. After a recovery or a fork,
// a returning device may bring such a name, or a competing publication, at any time, so it then calls listLogs.
func (s *Service) findNames(ctx context.Context, listLogs func(context.Context) (*logListing, error)) ([]string, error) {
	names, err := s.readNames(ctx)
	policy := s.device.GetView().Policy
	if err != nil || hasSingleHistory(&policy) {
		return names, err
	}
	listing, err := listLogs(ctx)
	if listing != nil && len(policy.Forks) == 0 && endsWithMildStep(&policy) {
		err = nil // at most a blocked shard; see fillGapsOnce
	}
	if err != nil {
		return nil, err
	}
	for prefix := range listing.indexes {
		if strings.HasPrefix(prefix, versionLogPrefix) {
			names = append(names, path.Base(prefix))
		}
	}
	if len(policy.Forks) > 0 {
		err = s.mergePublications(ctx, listing.publications)
	}
	return names, err
}

// List returns the published files, sorted by name. It fails if a name has a conflict, because a list without it would hide a file.
func (s *Service) List(ctx context.Context) ([]File, error) {
	return s.listFiles(ctx, s.listLogs)
}

func (s *Service) listFiles(ctx context.Context, listLogs func(context.Context) (*logListing, error)) ([]File, error) {
	names, err := s.findNames(ctx, listLogs)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return CheckName(name) != nil })
	files, err := mapConcurrently(len(names), func(index int) (File, error) { return s.readLatestVersion(ctx, names[index]) })
	for _, file := range files {
		err = cmp.Or(err, file.checkConflict())
	}
	return slices.DeleteFunc(files, func(file File) bool { return file.Kind == "" }), err
}

// FindFiles returns the latest version of each name, or an error if one has none.
func (s *Service) FindFiles(ctx context.Context, names []string) ([]File, error) {
	return mapConcurrently(len(names), func(index int) (File, error) { return s.findFile(ctx, names[index]) })
}

func mapConcurrently[T any](count int, compute func(index int) (T, error)) ([]T, error) {
	results := make([]T, count)
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentNames)
	for index := 0; index < count && failure.Err() == nil; index++ {
		group.Go(func() (err error) {
			results[index], err = compute(index)
			return err
		})
	}
	return results, group.Wait()
}
