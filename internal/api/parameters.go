package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func parseParameters(request request) (client.Parameters, error) {
	// A dropped argument would make it another job.
	query, err := parseStrictQuery(request)
	if err != nil {
		return client.Parameters{}, err
	}
	environment, err := client.ParseEnvironment(query["env"])
	if err != nil {
		return client.Parameters{}, newError(client.CodeInvalidRequest, "parameter env: %v", err)
	}
	needsVerification, err := parseBoolean(query, "verify")
	return client.Parameters{Arguments: query["arg"], Environment: environment, SharedInputs: query["shared"], NeedsVerification: needsVerification}, err
}

// resolveNames sets the program and the parameters of submission.
func (s *Server) resolveNames(ctx context.Context, submission *node.Submission, program string, parameters *client.Parameters) (err error) {
	submission.Program, err = s.shared.ResolveProgram(ctx, program)
	if errors.Is(err, node.ErrDiskFull) && submission.Program != (model.Digest{}) {
		submission.InstallationError, err = err, nil // The resubmission of a committed job needs only the digest (P3).
	}
	if err == nil {
		err = s.closures.SetParameters(ctx, submission, parameters)
	}
	if err != nil {
		s.recordError(err)
	}
	return err
}

func convertContent(ref model.BlobRef) client.Content {
	return client.Content{Digest: ref.Digest.String(), Size: int(ref.Size)}
}

func convertOrigin(origin model.Origin) *client.Origin {
	if origin == (model.Origin{}) {
		return nil
	}
	return &client.Origin{DeviceID: origin.Device.String(), DeviceName: origin.DeviceName, Time: time.Unix(int64(origin.UnixSeconds), 0).UTC(), FileName: origin.FileName}
}

// describeParameterDifference names the kinds of parameter that differ.
func describeParameterDifference(existing, submitted client.Parameters) string {
	var kinds []string
	if !slices.Equal(existing.Arguments, submitted.Arguments) {
		kinds = append(kinds, "argument list")
	}
	if !maps.Equal(existing.Environment, submitted.Environment) {
		kinds = append(kinds, "environment")
	}
	if !slices.Equal(existing.SharedInputs, submitted.SharedInputs) {
		kinds = append(kinds, "shared input")
	}
	if existing.NeedsVerification != submitted.NeedsVerification {
		kinds = append(kinds, "setting of verify")
	}
	return strings.Join(kinds, " and ")
}
