package cli

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"cepheid.example/ceres/client"
)

// localRequestTimeout bounds a request that the node answers without the mesh.
const localRequestTimeout = 10 * time.Second

type dataDirectoryFlag struct {
	DataDirectory string `name:"data-dir" env:"CERES_DATA_DIR" type:"path" default:"${default_data_directory}" help:"The device's data directory."`
}

type jsonFlag struct {
	JSON bool `help:"Print JSON."`
}

// clientFlags select the node that a command talks to.
type clientFlags struct {
	dataDirectoryFlag
	API         string `env:"CERES_API" placeholder:"HOST:PORT" help:"The node's API address, in place of the one in the data directory."`
	Fingerprint string `env:"CERES_FINGERPRINT" placeholder:"SHA256" help:"Reach --api over HTTPS, and accept only this certificate. 'ceres web' on that node prints it."`
	Token       string `env:"CERES_TOKEN" placeholder:"TOKEN" help:"The token for --api. Other users can see a flag's value; prefer the variable or --token-file."`
	TokenFile   string `env:"CERES_TOKEN_FILE" type:"path" placeholder:"FILE" help:"A file that holds the token for --api."`
	jsonFlag
}

// meshFlags are the flags of commands that need an answer from the mesh.
type meshFlags struct {
	clientFlags
	Timeout time.Duration `env:"CERES_TIMEOUT" default:"15s" help:"How long to retry, under the same job ID, while the mesh is unavailable."`
}

func (f *clientFlags) openClient() (*client.Client, error) {
	if f.API == "" {
		nodeClient, err := client.Open(f.DataDirectory)
		if errors.Is(err, os.ErrNotExist) {
			return nil, newExitError(exitUnavailable, "no node is running on data directory %s; start one with `ceres node`, or select another with --data-dir or --api", f.DataDirectory)
		}
		return nodeClient, err
	}
	token := f.Token
	if f.TokenFile != "" {
		content, err := readSecretFile(f.TokenFile)
		if err != nil {
			return nil, newUsageError("--token-file: %v", err)
		}
		token = strings.TrimSpace(content)
	}
	selected, err := f.newClient(token)
	if err != nil {
		return nil, newUsageError("--fingerprint: %v", err)
	}
	// The data directory's token goes only to its own node, also if it is given as a flag.
	localToken, _ := client.ReadToken(f.DataDirectory)
	local, err := client.Open(f.DataDirectory)
	if err == nil && local.GetBaseURL() == selected.GetBaseURL() && (token == "" || token == localToken) {
		return local, nil
	}
	if token != "" {
		return selected, nil
	}
	return nil, newUsageError("--api needs that node's token in CERES_TOKEN, --token-file or --token")
}

func (f *clientFlags) newClient(token string) (*client.Client, error) {
	if f.Fingerprint == "" {
		return client.New(f.API, token), nil
	}
	return client.NewPinned(f.API, token, f.Fingerprint)
}

// callNode makes one request that the node answers without the mesh.
func callNode[T any](ctx context.Context, flags *clientFlags, request func(*client.Client, context.Context) (T, error)) (T, error) {
	return callNodeWithTimeout(ctx, flags, localRequestTimeout, request)
}

func callNodeWithTimeout[T any](ctx context.Context, flags *clientFlags, timeout time.Duration, request func(*client.Client, context.Context) (T, error)) (T, error) {
	nodeClient, err := flags.openClient()
	if err != nil {
		var zero T
		return zero, err
	}
	defer nodeClient.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	value, err := request(nodeClient, ctx)
	if _, isUnreachable := errors.AsType[*client.ConnectionError](err); isUnreachable {
		err = newExitError(exitUnavailable, "%v; check that `ceres node` is running and not suspended", err)
	} else if errors.Is(err, client.ErrUntrustedCertificate) {
		err = newUsageError("%v; run `ceres web` on that node, and pass its fingerprint with --fingerprint", err)
	}
	return value, err
}
