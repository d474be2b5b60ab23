package closure

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// IsRoute reports whether the jobs of program get the closures.
func IsRoute(program model.Digest) bool {
	return programs.FindName(program.String()) == client.RouteProgram
}

// SetParameters is shared.Service.SetParameters, and also gives a route the closures that its client.ClosuresVariable selects.
// It sets that variable to their version.
func (s *Service) SetParameters(ctx context.Context, submission *node.Submission, parameters *client.Parameters) error {
	if !IsRoute(submission.Program) {
		return s.files.SetParameters(ctx, submission, parameters)
	}
	selected := parameters.SelectClosures()
	if err := shared.CheckParameters(submission.Program, parameters); err != nil {
		return err
	}
	readTable := sync.OnceValues(func() (shared.Table, error) { return s.files.ReadTable(ctx) })
	resolved := *parameters
	if shared.HasNames(parameters.SharedInputs) {
		table, err := readTable()
		if err == nil {
			resolved.SharedInputs, err = s.files.ResolveMaps(table, &selected)
		}
		if err != nil {
			return err
		}
	}
	if err := s.files.SetParameters(ctx, submission, &resolved); err != nil {
		return err
	}
	version, content, err := s.selectClosures(ctx, selected.Environment[client.ClosuresVariable], readTable)
	if err != nil {
		return err
	}
	values := &submission.Parameters
	values.Environment = parameters.WithClosures(version).Environment
	if len(content) > 0 {
		ref := model.MakeBlobRef(content)
		values.SharedInputs = append(values.SharedInputs, ref)
		submission.OpenSharedInput = func(ctx context.Context, requested model.BlobRef) (io.ReadCloser, error) {
			if requested == ref {
				return io.NopCloser(bytes.NewReader(content)), nil
			}
			return s.files.OpenContent(ctx, requested)
		}
	}
	if err := values.Validate(); err != nil {
		return newError(client.CodeInvalidRequest, "%v, and the closures of a route are one of them", err)
	}
	return nil
}

// selectClosures returns the version and the bytes for a value of client.ClosuresVariable.
func (s *Service) selectClosures(ctx context.Context, value string, readTable func() (shared.Table, error)) (version string, content []byte, err error) {
	digest, isDigest := model.ParseDigest(value)
	switch {
	case value == client.ClosuresOff || value == client.ClosuresNone:
		return value, nil, nil
	case value != client.ClosuresLatest && !isDigest:
		return "", nil, newError(client.CodeInvalidRequest, "%s is %.80q; expected %s, %s, %s or a version that `ceres closures list` has printed",
			client.ClosuresVariable, value, client.ClosuresLatest, client.ClosuresOff, client.ClosuresNone)
	}
	set, isCached := s.sets.findValue(digest.String())
	if !isCached {
		var table shared.Table
		if table, err = readTable(); err == nil {
			set, err = s.GetSet(ctx, table)
		}
	}
	switch {
	case err == nil && (!isDigest || set.Version == digest.String()):
		return set.Version, set.content, nil
	case !isDigest:
		return "", nil, err
	}
	ref, err := s.files.FindContent(ctx, digest)
	if err == nil {
		content, err = s.files.ReadContent(ctx, ref)
	}
	return digest.String(), content, err
}

// GetVersion returns the version of the closures that a route was planned with. A route of an earlier release had none.
func GetVersion(spec model.Spec) string {
	return cmp.Or(spec.Parameters.Decode().Environment[client.ClosuresVariable], client.ClosuresNone)
}

// RemoveClosures returns the parameters of a route as they were before SetParameters chose a version of the closures.
// Two attempts of one outbox entry are equal without it.
func RemoveClosures(spec model.Spec) model.Spec {
	values := spec.Parameters.Decode()
	version := values.Environment[client.ClosuresVariable]
	if !IsRoute(spec.Program.Digest) || version == client.ClosuresOff {
		return spec
	}
	if last := len(values.SharedInputs) - 1; last >= 0 && values.SharedInputs[last].Digest.String() == version {
		values.SharedInputs = slices.Delete(values.SharedInputs, last, last+1)
	}
	maps.DeleteFunc(values.Environment, func(key, _ string) bool { return key == client.ClosuresVariable })
	spec.Parameters = values.Encode()
	return spec
}
