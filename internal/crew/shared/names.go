package shared

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const recentTableTimeout = 3 * time.Second

// namePattern leaves the keys that start with a slash to other uses of the catalog.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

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

// Table is the state of all names at one time. It has every publication that was confirmed before ReadTable was called.
type Table struct {
	Catalog model.Catalog
	// checkConverted returns an error if the catalog may lack a version of name from an earlier release. "" stands for all names.
	checkConverted func(name string) error
}

func makeCompleteTable(catalog model.Catalog) Table {
	return Table{catalog, func(string) error { return nil }}
}

// ReadTable is one lookup: a poll or a barrier.
func (s *Service) ReadTable(ctx context.Context) (Table, error) {
	catalog, err := s.UpdateCatalog(ctx, model.CatalogChange{})
	if err != nil {
		return Table{}, err
	}
	return s.completeTable(ctx, catalog)
}

// ReadRecentTable is for a display, and may lack the publications of the last seconds. A member with a majority sends no
// message for it. isOutdated is set if the lookup of any other device has failed, and the table is the last that it had.
func (s *Service) ReadRecentTable(ctx context.Context) (table Table, isOutdated bool, err error) {
	status, catalog := s.device.GetStatus(), s.device.GetCatalog()
	isKnown := catalog.FindEntry(model.CatalogStartKey) != nil
	if isKnown && status.HasMajority && !status.IsAttached {
		return makeCompleteTable(catalog), false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, recentTableTimeout)
	defer cancel()
	if table, err = s.ReadTable(ctx); err != nil && isKnown {
		return makeCompleteTable(catalog), true, nil
	}
	return table, false, err
}

func (t Table) findVersions(name string) (Versions, error) {
	if err := cmp.Or(CheckName(name), t.checkConverted(name)); err != nil {
		return nil, err
	}
	return decodeVersions(t.Catalog.FindEntry(name))
}

func (t Table) findFile(name string) (File, error) {
	versions, err := t.findVersions(name)
	if err = cmp.Or(err, versions.CheckConflict()); err == nil && versions.getLatest().Role == RoleUnpublished {
		err = newMissingNameError(name)
	}
	return versions.getLatest(), err
}

func newMissingNameError(name string) error {
	return newError(client.CodeSharedMissing, "nothing is published as %q; `ceres shared` lists the names, and `ceres publish` adds one", name)
}

// ListNames returns the versions of each name that has a published one, sorted by name.
func (t Table) ListNames() (names []Versions, err error) {
	for _, entry := range t.Catalog {
		if !namePattern.MatchString(entry.Key) {
			continue
		}
		versions, err := decodeVersions(entry)
		if err != nil {
			return nil, err
		}
		if len(versions.ListPublished()) > 0 {
			names = append(names, versions)
		}
	}
	return names, t.checkConverted("")
}

// ListLayers returns the files with role. Of a name with a conflict it returns all.
func (t Table) ListLayers(role Role) (layers []File, err error) {
	names, err := t.ListNames()
	for _, file := range slices.Concat(names...) {
		if file.Role == role && !slices.ContainsFunc(layers, func(other File) bool { return other.Name == file.Name && other.Content == file.Content }) {
			layers = append(layers, file)
		}
	}
	return layers, err
}

// FindFiles returns the latest version of each name, or an error if one has none.
func (s *Service) FindFiles(ctx context.Context, names ...string) (files []File, err error) {
	for _, name := range names {
		err = cmp.Or(err, CheckName(name))
	}
	if err != nil || len(names) == 0 {
		return nil, err
	}
	table, err := s.ReadTable(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		file, err := table.findFile(name)
		if err != nil {
			return nil, err
		}
		s.rememberSize(file.Content)
		files = append(files, file)
	}
	return files, nil
}

// RecordDownload lets this device's owner replace the content ref of name without Publication.Replaces.
func (s *Service) RecordDownload(name string, ref model.BlobRef) {
	if namePattern.MatchString(name) {
		s.seenDigests.Store(name, ref.Digest)
	}
}
