package shared

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
)

// The shares of a route's input. A large map therefore never makes a closure fail, nor the reverse.
const (
	// MaxClosureSize bounds the compiled closure layers together, and also the open reports of package closure.
	MaxClosureSize = 512 << 10
	maxRoadsSize   = roadmap.MaxInputSize - 2*MaxClosureSize
)

// checkedContent is a file that suits its role.
type checkedContent struct {
	role           Role
	isRoleDeclared bool
	content        []byte
	layer          []byte // becomes File.Layer
	notices        []string
}

func (c *checkedContent) fillFile(file *File) {
	file.Role, file.IsRoleDeclared, file.Content = c.role, c.isRoleDeclared, model.MakeBlobRef(c.content)
	if len(c.layer) > 0 {
		file.Layer = model.MakeBlobRef(c.layer)
	}
}

func isModule(content []byte) bool { return bytes.HasPrefix(content, []byte("\x00asm")) }

func detectPlainRole(content []byte) Role {
	if isModule(content) {
		return RoleProgram
	}
	return RoleData
}

// checkContent chooses the role of a publication that follows latest, and refuses content that does not suit it.
// A name keeps its role, unless the publication declares another, or a map follows data that its sender has not declared.
func (s *Service) checkContent(ctx context.Context, table Table, publication *Publication, sender, latest *File) (*checkedContent, error) {
	content, options := publication.Content, publication.MapOptions
	checked := &checkedContent{role: cmp.Or(publication.Role, latest.Role), content: content}
	checked.isRoleDeclared = publication.Role != RoleUnpublished || latest.IsRoleDeclared && (latest.Role != RoleData || latest.hasSameSender(sender))
	hasAnswers := len(options.Ignore)+len(options.Closes) > 0 || options.Bounds != ""
	switch isProgram := isModule(content); {
	case latest.Role != RoleUnpublished && isProgram != (latest.Role == RoleProgram):
		return nil, newError(client.CodeInvalidRequest, "%q has the role %s, and this file the role %s; choose another name, or unpublish it first",
			publication.Name, latest.Role, detectPlainRole(content))
	case publication.Role != RoleUnpublished && isProgram != (publication.Role == RoleProgram):
		return nil, newError(client.CodeInvalidRequest, "role is %s, and this file has the role %s", publication.Role, detectPlainRole(content))
	case checked.role.isMap() && !mapfile.IsMap(content):
		return nil, newError(client.CodeInvalidRequest, "%q has the role %s, and this file is no map; choose another name", publication.Name, checked.role)
	case checked.role.isMap() || !checked.isRoleDeclared && !isProgram && mapfile.IsMap(content):
		return checked, s.checkMap(ctx, table, publication, checked, hasAnswers)
	case hasAnswers:
		return nil, newError(client.CodeInvalidRequest, "ignore, closes and bbox apply only to a map, and this file has the role %s", detectPlainRole(content))
	}
	checked.role = detectPlainRole(content)
	if publication.Role == RoleUnpublished && checked.role == RoleData && mapfile.IsMap(content) {
		checked.notices = []string{"the name has the role data, so this map is not checked, and no route gets it unasked; --role changes that"}
	}
	return checked, nil
}

// checkMap completes checked.
func (s *Service) checkMap(ctx context.Context, table Table, publication *Publication, checked *checkedContent, hasAnswers bool) error {
	name, answers := publication.Name, publication.MapOptions
	options := roadmap.Options{Label: name, Ignore: answers.Ignore, Closes: answers.Closes, Bounds: answers.Bounds}
	if checked.isRoleDeclared {
		options.Role = roadmap.Role(checked.role.String())
	}
	if checked.role != RoleRoads {
		options.Roads = s.ReadRoads(ctx, table)
	}
	layer, err := mapfile.Compile(publication.Content, options)
	switch {
	case err != nil && checked.role.isMap():
		return newError(client.CodeInvalidRequest, "%v", err)
	case err != nil:
		return newError(client.CodeInvalidRequest, "%v\nIf the file is not for route, --role data publishes it without this check", err)
	case checked.role == RoleRoads && layer.Role != roadmap.RoleRoads:
		return newError(client.CodeInvalidRequest, "%q has the role roads, and this file has no road; choose another name, or pass --role closures", name)
	case checked.role == RoleClosures && layer.Role == roadmap.RoleRoads && layer.Summary.ClosureCount == 0 && layer.Summary.RoadKilometres > 0:
		return newError(client.CodeInvalidRequest, "%q has the role closures, and this file has only open roads; choose another name, or pass --role", name)
	case !checked.role.isMap():
		checked.role, _ = ParseRole(string(layer.Role))
	}
	checked.notices = append([]string{layer.Summary.String()}, layer.Notices...)
	// The original stays readable by people and by their own programs.
	if checked.isRoleDeclared || hasAnswers || !layer.IsSourceEquivalent || len(checked.content) > maxRoadsSize {
		checked.content = layer.Content
	}
	if checked.role == RoleRoads && layer.Summary.ClosureCount > 0 {
		checked.notices = append(checked.notices, "the name has the role roads, so its closures apply only to the routes that use it")
	}
	if checked.role == RoleRoads {
		if !bytes.Equal(checked.content, layer.Content) && len(layer.Content) <= maxRoadsSize {
			checked.layer = layer.Content
		}
		return checkSize("the compiled roads have", len(checked.content), maxRoadsSize, "cut the map with --bbox")
	}
	checked.layer = layer.Content
	others, err := table.ListLayers(RoleClosures)
	size := len(checked.layer)
	for _, other := range slices.DeleteFunc(others, func(other File) bool { return other.Name == name }) {
		size += int(other.Layer.Size)
	}
	return cmp.Or(err, checkSize("the compiled closure layers would have", size, MaxClosureSize, "cut this one with --bbox, or unpublish another"))
}

func checkSize(subject string, size, maxSize int, remedy string) error {
	if size > maxSize {
		return newError(client.CodeTooLarge, "%s %d bytes, and the limit is %d; %s", subject, size, maxSize, remedy)
	}
	return nil
}

// ReadRoads returns the published road layers, or none if one is unreadable: a closure far from the others may lie on that one.
func (s *Service) ReadRoads(ctx context.Context, table Table) [][]byte {
	files, listErr := table.ListLayers(RoleRoads)
	roads, err := MapConcurrently(files, func(file File) ([]byte, error) { return s.ReadContent(ctx, cmp.Or(file.Layer, file.Content)) })
	if listErr != nil || err != nil {
		return nil
	}
	return roads
}
