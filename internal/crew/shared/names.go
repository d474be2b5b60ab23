package shared

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxNameCount bounds the reads of a listing. Unpublished names count too.
	maxNameCount       = 1000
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

func formatVersionLog(name string) string { return versionLogPrefix + name + "/" }

// parseVersion reads the values kind, digest and size. An entry without them unpublishes the name.
func parseVersion(name string, version entry) File {
	file := File{Name: name, Version: version.index, Origin: version.origin}
	if len(version.values) >= 3 {
		digest, isDigest := model.ParseDigest(version.values[1])
		size, err := strconv.ParseUint(version.values[2], 10, 32)
		if isDigest && err == nil {
			file.Kind, file.Content = client.SharedKind(version.values[0]), model.BlobRef{Digest: digest, Size: uint32(size)}
		}
	}
	return file
}

func (s *Service) readLatestVersion(ctx context.Context, name string) (File, error) {
	err := CheckName(name)
	if err != nil {
		return File{}, err
	}
	version, err := s.findLastEntry(ctx, formatVersionLog(name))
	return parseVersion(name, version), err
}

func (s *Service) findFile(ctx context.Context, name string) (File, error) {
	file, err := s.readLatestVersion(ctx, name)
	if err == nil && file.Kind == "" {
		err = newError(client.CodeSharedMissing, "nothing is published as %q; `ceres shared` lists the names, and `ceres publish` adds one", name)
	}
	return file, err
}

// Publish makes content the latest version of name, unless it is. A name keeps its kind until it is unpublished.
func (s *Service) Publish(ctx context.Context, name string, content []byte, fileName string) (File, error) {
	if maxSize := model.MaxPayloadSize - len(copyModule); len(content) > maxSize {
		return File{}, newError(client.CodeTooLarge, "the file has %d bytes; the limit is %d", len(content), maxSize)
	}
	if len(content) == 0 {
		return File{}, newError(client.CodeInvalidRequest, "the file is empty; expected an input or a program")
	}
	kind, ref := ClassifyContent(content), model.MakeBlobRef(content)
	latest, err := s.readLatestVersion(ctx, name)
	switch {
	case err != nil:
	case latest.Kind != "" && latest.Kind != kind:
		err = newError(client.CodeInvalidRequest, "%q has the kind %s, and this file the kind %s; choose another name, or unpublish it first", name, latest.Kind, kind)
	case kind == client.SharedProgram:
		_, err = s.device.PutProgram(ctx, bytes.NewReader(content))
	}
	if err != nil {
		return File{}, err
	}
	var steps errgroup.Group
	steps.Go(func() error { return s.addName(ctx, name) })
	steps.Go(func() error { return s.storeContent(ctx, ref, content, fileName) })
	err = steps.Wait()
	if err != nil || latest.Content == ref {
		return latest, err
	}
	version, err := s.appendEntry(ctx, formatVersionLog(name), latest.Version, fileName, string(kind), ref.Digest.String(), strconv.Itoa(len(content)))
	return parseVersion(name, version), err
}

// ClassifyContent takes whatever starts like a WebAssembly module for a program.
func ClassifyContent(content []byte) client.SharedKind {
	if bytes.HasPrefix(content, []byte("\x00asm")) {
		return client.SharedProgram
	}
	return client.SharedInput
}

// Unpublish removes a name. Its content stays available by digest.
func (s *Service) Unpublish(ctx context.Context, name string) error {
	latest, err := s.findFile(ctx, name)
	if err == nil {
		_, err = s.appendEntry(ctx, formatVersionLog(name), latest.Version, "")
	}
	return err
}

func (s *Service) addName(ctx context.Context, name string) error {
	names, err := s.readNames(ctx)
	switch {
	case err != nil || slices.Contains(names, name):
	case len(names) >= maxNameCount:
		err = newError(client.CodeInvalidRequest, "the mesh has had %d shared names, which is the limit; publish under one of them", len(names))
	default:
		_, err = s.appendEntry(ctx, nameLog, len(names), "", name)
	}
	return err
}

// readNames returns the entries of the name log, with "" for a lost one. A name may repeat.
func (s *Service) readNames(ctx context.Context) ([]string, error) {
	last, err := s.findLastEntry(ctx, nameLog)
	if err != nil {
		return nil, err
	}
	return mapConcurrently(last.index, func(index int) (string, error) {
		next, err := s.readEntry(ctx, nameLog, index+1)
		return strings.Join(next.values, ""), err
	})
}

// List returns the published files, sorted by name.
func (s *Service) List(ctx context.Context) ([]File, error) {
	names, err := s.readNames(ctx)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return CheckName(name) != nil })
	files, err := mapConcurrently(len(names), func(index int) (File, error) { return s.readLatestVersion(ctx, names[index]) })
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
