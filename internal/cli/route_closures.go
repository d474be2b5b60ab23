package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/protocol/model"
)

type closuresFlag struct {
	NoClosures bool `help:"Plan a route without the reported closures and the published closure layers."`
}

// selectClosures returns the parameters of a route with the closures that the flag asks for, and any others unchanged.
func (f *closuresFlag) selectClosures(program client.Program, parameters client.Parameters) (client.Parameters, error) {
	digest, _ := model.ParseDigest(program.Digest)
	_, isSelected := parameters.Environment[client.ClosuresVariable]
	switch isRoute := closure.IsRoute(digest); {
	case f.NoClosures && (!isRoute || isSelected):
		return parameters, newUsageError("--no-closures needs the built-in %s, without --env %s", client.RouteProgram, client.ClosuresVariable)
	case f.NoClosures:
		return parameters.WithClosures(client.ClosuresOff), nil
	case isRoute:
		return parameters.SelectClosures(), nil
	}
	return parameters, nil
}

// resolveInputs is resolveParameters, and also says which closures a route gets. After an error it returns parameters.
func (s *session) resolveInputs(ctx context.Context, console *Console, parameters client.Parameters, timeout time.Duration) (client.Parameters, error) {
	if parameters.Environment[client.ClosuresVariable] != client.ClosuresLatest {
		return s.resolveParameters(ctx, parameters, timeout)
	}
	list, err := callMajority(ctx, s, timeout, func(ctx context.Context, nodeClient *client.Client) (*client.ClosureList, error) {
		return nodeClient.GetClosureVersion(ctx)
	})
	if err != nil {
		return parameters, err
	}
	resolved, err := s.resolveParameters(ctx, list.ResolveRoute(parameters), timeout)
	if err != nil {
		return parameters, err
	}
	console.printNotice("%s", describeClosures(list))
	if omittedNames := listOmittedRoads(list.Roads, resolved.SharedInputs); len(omittedNames) > 0 {
		console.printNotice("note: the route does not use these published roads, nor any closure that only they mark: %s", strings.Join(omittedNames, ", "))
	}
	for _, queued := range list.Reports {
		console.printNotice("warning: closure %s is still in this device's outbox, and the route does not avoid it", queued.ID)
	}
	return resolved, nil
}

// listOmittedRoads returns the names of the roads that are not among digests.
func listOmittedRoads(roads []client.SharedFile, digests []string) (names []string) {
	for _, file := range roads {
		if !slices.Contains(digests, file.Digest) && !slices.Contains(digests, file.CompiledDigest) {
			names = append(names, file.Name)
		}
	}
	return names
}
