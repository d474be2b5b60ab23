package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// The servers are tools of this module, so go.mod pins their versions.
const (
	etcdPackage = "go.etcd.io/etcd/server/v3"
	natsPackage = "github.com/nats-io/nats-server/v2"
)

// installBinaries builds the server of each selected system and returns the paths.
func installBinaries(ctx context.Context, opts *options, workDirectory string) (map[systemName]string, error) {
	binaries := make(map[systemName]string)
	for _, name := range opts.Systems {
		var err error
		switch system := systemName(name); system {
		case etcdDirect, etcdQueue:
			binaries[system], err = runGo(ctx, "tool", "-n", etcdPackage)
		case natsDirect:
			binaries[system], err = runGo(ctx, "tool", "-n", natsPackage)
		case ceres, ceresPut:
			binaries[system] = opts.Ceres
			if opts.Ceres == "" {
				binaries[system] = filepath.Join(workDirectory, "ceres")
				_, err = runGo(ctx, "-C", "..", "build", "-o", binaries[system], "./cmd/ceres")
			}
		}
		if err != nil {
			return nil, fmt.Errorf("build %s (the working directory must be bench/): %w", name, err)
		}
	}
	return binaries, nil
}

func runGo(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	command.Stderr = os.Stderr
	output, err := command.Output()
	return strings.TrimSpace(string(output)), err
}
