package shared

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// sheetProgramName is the built-in program whose jobs are sheets.
const sheetProgramName = "tally"

// builtinDigests maps the name of a built-in program to its model.Digest.
var builtinDigests sync.Map

// ResolveProgram returns the digest for a digest, a built-in name or a published one. It stores a named program on the device.
func (s *Service) ResolveProgram(ctx context.Context, reference string) (model.Digest, error) {
	if digest, isDigest := model.ParseDigest(reference); isDigest {
		return digest, nil
	}
	if isBuiltin(reference) {
		return s.InstallBuiltin(ctx, reference)
	}
	if CheckName(reference) != nil {
		return model.Digest{}, newError(client.CodeInvalidRequest,
			"parameter program is %.256q; expected sha256: and 64 hexadecimal digits, as POST /v1/programs returns, or the name of a built-in or published program", reference)
	}
	files, err := s.FindFiles(ctx, reference)
	if err != nil {
		return model.Digest{}, err
	} else if files[0].Role != RoleProgram {
		return model.Digest{}, newError(client.CodeInvalidProgram, "%q is published as an input, not as a program", reference)
	}
	ref := files[0].Content
	return ref.Digest, s.installProgram(ctx, ref.Digest, func(ctx context.Context) ([]byte, error) { return s.ReadContent(ctx, ref) })
}

// InstallBuiltin stores a built-in program on the device, unless it is there.
func (s *Service) InstallBuiltin(ctx context.Context, name string) (model.Digest, error) {
	cached, _ := builtinDigests.Load(name)
	digest, isCached := cached.(model.Digest)
	if !isCached {
		module, err := programs.Load(name)
		if err != nil {
			return digest, newError(client.CodeInvalidProgram, "%v", err)
		}
		digest = model.MakeBlobRef(module).Digest
		builtinDigests.Store(name, digest)
	}
	return digest, s.installProgram(ctx, digest, func(context.Context) ([]byte, error) { return programs.Load(name) })
}

// ResolveContents returns the file for each name or digest. All names are read at one time.
func (s *Service) ResolveContents(ctx context.Context, references ...string) ([]model.BlobRef, error) {
	files, err := s.FindFiles(ctx, slices.DeleteFunc(slices.Clone(references), isDigest)...)
	if err != nil {
		return nil, err
	}
	return MapConcurrently(references, func(reference string) (model.BlobRef, error) {
		if digest, isDigest := model.ParseDigest(reference); isDigest {
			return s.FindContent(ctx, digest)
		}
		return files[slices.IndexFunc(files, func(file File) bool { return file.Name == reference })].Content, nil
	})
}

// ResolveMaps returns the shared inputs of a route with digests in place of names. See client.Parameters.AcceptsCompiledRoads.
func (s *Service) ResolveMaps(table Table, parameters *client.Parameters) ([]string, error) {
	references := slices.Clone(parameters.SharedInputs)
	for index, reference := range references {
		if isDigest(reference) {
			continue
		}
		file, err := table.findFile(reference)
		if err != nil {
			return nil, err
		}
		ref := file.Content
		if file.Role == RoleRoads && parameters.AcceptsCompiledRoads() {
			ref = cmp.Or(file.Layer, ref)
		}
		s.rememberSize(ref)
		references[index] = ref.Digest.String()
	}
	return references, nil
}

// HasNames reports whether any of references is no digest.
func HasNames(references []string) bool {
	return slices.ContainsFunc(references, func(reference string) bool { return !isDigest(reference) })
}

func isDigest(reference string) bool {
	_, isValid := model.ParseDigest(reference)
	return isValid
}

// CheckParameters makes the checks that need no mesh.
func CheckParameters(program model.Digest, parameters *client.Parameters) error {
	if !parameters.HasProgramParameters() {
		return nil
	}
	values := model.ParameterValues{Arguments: parameters.Arguments, Environment: parameters.Environment, SharedInputs: make([]model.BlobRef, len(parameters.SharedInputs))}
	err := values.Validate()
	if err != nil {
		return newError(client.CodeInvalidRequest, "%v", err)
	}
	// Sums tell sheets apart by their input, and a variable holds the event of a sheet.
	if programs.FindName(program.String()) == sheetProgramName && !template.AreOptions(parameters) {
		return newError(client.CodeInvalidRequest,
			"%s takes no environment variables or shared inputs, and only the arguments --answers=, --for-day= and --deliveries; send the sheet as the input",
			sheetProgramName)
	}
	for _, reference := range parameters.SharedInputs {
		if !isDigest(reference) && err == nil {
			err = CheckName(reference)
		}
	}
	return err
}

// SetParameters checks parameters, resolves their names, and adds them to submission, whose Program must be set.
func (s *Service) SetParameters(ctx context.Context, submission *node.Submission, parameters *client.Parameters) error {
	err := CheckParameters(submission.Program, parameters)
	if err != nil || !parameters.HasParameters() {
		return err
	}
	refs, err := s.ResolveContents(ctx, parameters.SharedInputs...)
	submission.Parameters = model.ParameterValues{Arguments: parameters.Arguments, Environment: parameters.Environment, SharedInputs: refs, NeedsVerification: parameters.NeedsVerification}
	submission.OpenSharedInput = s.OpenContent
	return err
}
