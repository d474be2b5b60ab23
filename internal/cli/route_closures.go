package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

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
	var list *client.ClosureList
	var omittedNames []string
	var lookup errgroup.Group // All lookups then share one barrier.
	lookup.Go(func() error {
		omittedNames = s.listOmittedRoads(ctx, parameters.SharedInputs, timeout)
		return nil
	})
	lookup.Go(func() (err error) {
		list, err = callMajority(ctx, s, timeout, func(ctx context.Context, nodeClient *client.Client) (*client.ClosureList, error) {
			return nodeClient.GetClosureVersion(ctx)
		})
		return err
	})
	resolved, err := s.resolveParameters(ctx, parameters.WithClosures(client.ClosuresOff), timeout)
	if err = cmp.Or(err, lookup.Wait()); err != nil {
		return parameters, err
	}
	console.printNotice("%s", describeClosures(list))
	if len(omittedNames) > 0 {
		console.printNotice("note: the route does not use these published roads, nor any closure that only they mark: %s", strings.Join(omittedNames, ", "))
	}
	for _, queued := range list.Reports {
		console.printNotice("warning: closure %s is still in this device's outbox, and the route does not avoid it", queued.ID)
	}
	return resolved.WithClosures(list.Version), nil
}

// listOmittedRoads returns the names with the role roads that are not among references, or none if they cannot be listed.
func (s *session) listOmittedRoads(ctx context.Context, references []string, timeout time.Duration) (names []string) {
	list, err := callMajority(ctx, s, timeout, func(ctx context.Context, nodeClient *client.Client) (*client.SharedFileList, error) {
		return nodeClient.ListShared(ctx)
	})
	if err != nil {
		return nil
	}
	for _, file := range list.Files {
		if file.Role == client.RoleRoads && !slices.Contains(references, file.Name) && !slices.Contains(references, file.Digest) {
			names = append(names, file.Name)
		}
	}
	return names
}
