package shared

import (
	"context"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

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
	file, err := s.findFile(ctx, reference)
	if err == nil && file.Kind != client.SharedProgram {
		err = newError(client.CodeInvalidProgram, "%q is published as an input, not as a program", reference)
	}
	if err != nil {
		return model.Digest{}, err
	}
	return file.Content.Digest, s.installProgram(ctx, file.Content.Digest, func(ctx context.Context) ([]byte, error) { return s.readContent(ctx, file.Content) })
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

// ResolveContent returns the file for a name or a digest.
func (s *Service) ResolveContent(ctx context.Context, reference string) (model.BlobRef, error) {
	if digest, isDigest := model.ParseDigest(reference); isDigest {
		size, err := s.findSize(ctx, digest)
		return model.BlobRef{Digest: digest, Size: size}, err
	}
	file, err := s.findFile(ctx, reference)
	return file.Content, err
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
	// Sums tell sheets apart by their input alone.
	if programs.FindName(program.String()) == sheet.ProgramName {
		return newError(client.CodeInvalidRequest, "%s takes no arguments, environment variables or shared inputs; send the sheet as the input", sheet.ProgramName)
	}
	for _, reference := range parameters.SharedInputs {
		if _, isDigest := model.ParseDigest(reference); !isDigest && err == nil {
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
	references := parameters.SharedInputs
	refs, err := mapConcurrently(len(references), func(index int) (model.BlobRef, error) { return s.ResolveContent(ctx, references[index]) })
	submission.Parameters = model.ParameterValues{Arguments: parameters.Arguments, Environment: parameters.Environment, SharedInputs: refs, NeedsVerification: parameters.NeedsVerification}
	submission.OpenSharedInput = s.OpenContent
	return err
}
