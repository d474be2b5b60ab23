package cli

import (
	"context"
	"os"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// parameterFlags give a job its arguments and environment.
type parameterFlags struct {
	Environment []string `name:"env" sep:"none" placeholder:"KEY=VALUE" help:"An environment variable of the job; repeatable. The job's arguments follow --."`
	arguments   []string
}

// argumentReceiver is a command whose job takes what follows "--".
type argumentReceiver interface{ setArguments(arguments []string) }

func (f *parameterFlags) setArguments(arguments []string) { f.arguments = arguments }

func (f *parameterFlags) makeParameters(hasInput bool, mesh meshParameterFlags) (client.Parameters, error) {
	if !hasInput && len(f.arguments) > 0 {
		info, err := os.Stat(f.arguments[0])
		if f.arguments[0] == stdinPath || err == nil && !info.IsDir() {
			return client.Parameters{}, newUsageError("%q follows --, which starts the job's arguments; put the input before --", f.arguments[0])
		}
	}
	environment, err := client.ParseEnvironment(f.Environment)
	if err != nil {
		return client.Parameters{}, newUsageError("--env: %v", err)
	}
	err = (&model.ParameterValues{Arguments: f.arguments, Environment: environment}).Validate()
	if err != nil {
		return client.Parameters{}, newUsageError("%v", err)
	}
	return client.Parameters{Arguments: f.arguments, Environment: environment, SharedInputs: mesh.Shared, NeedsVerification: mesh.Verify}, nil
}

// meshParameterFlags give a job the parameters that need a mesh.
type meshParameterFlags struct {
	Shared []string `sep:"none" placeholder:"NAME" help:"A published name or digest, whose content precedes the input on stdin; repeatable."`
	Verify bool     `help:"Commit only after two devices have had the same result. It makes another job than the same command without it."`
}

// resolveParameters pins the shared inputs, so that retries and all jobs of a command use the same versions.
func (s *session) resolveParameters(ctx context.Context, parameters client.Parameters, timeout time.Duration) (client.Parameters, error) {
	resolved, err := callMajority(ctx, s, timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Parameters, error) {
		return nodeClient.ResolveParameters(ctx, parameters)
	})
	if err != nil {
		return parameters, err
	}
	return *resolved, nil
}
