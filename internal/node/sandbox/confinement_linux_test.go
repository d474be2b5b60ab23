package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	seccomp "github.com/elastic/go-seccomp-bpf"
	access "github.com/landlock-lsm/go-landlock/landlock/syscall"

	"cepheid.example/ceres/internal/protocol/model"
)

// probePrefix precedes a data directory in the name of an executor that calls printPermittedActions at SIGUSR1.
const probePrefix = "probe:"

//nolint:gochecknoinits // TestMain is shared with the platforms that have no confinement.
func init() {
	if directory, isProbe := strings.CutPrefix(os.Args[0], probePrefix); isProbe {
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGUSR1)
		parentID := os.Getppid()
		go func() {
			<-signals
			printPermittedActions(directory, parentID)
			os.Exit(0)
		}()
	}
}

func getError[T any](_ T, err error) error { return err }

func printPermittedActions(directory string, parentID int) {
	for action, err := range map[string]error{
		"read its program":   getError(os.ReadFile(directory + "/inputs/program")),
		"read the key":       getError(os.ReadFile(directory + "/key")),
		"overwrite the key":  os.WriteFile(directory+"/key", nil, 0o600),
		"expose the key":     os.Chmod(directory+"/key", 0o644),
		"list inputs":        getError(os.ReadDir(directory + "/inputs")),
		"list outputs":       getError(os.ReadDir(directory + "/outputs")),
		"read an output":     getError(os.ReadFile(directory + "/outputs/other")),
		"write the cache":    os.WriteFile(filepath.Join(directory, "cache", cacheFormat, "file"), nil, 0o600),
		"open a UDP socket":  getError(syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, 0)),
		"open a TCP socket":  getError(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)),
		"open a Unix socket": getError(syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)),
		"signal the node":    syscall.Tgkill(parentID, parentID, 0),
		"start a program":    getError(syscall.ForkExec("/bin/true", []string{"true"}, nil)),
	} {
		if err == nil {
			fmt.Fprintln(os.Stderr, action)
		}
	}
}

func TestExecutorReachesNoKeyAndNoSocket(t *testing.T) {
	t.Parallel()
	if getError(access.LandlockGetABIVersion()) != nil || !seccomp.Supported() {
		t.Skip("the kernel lacks Landlock or seccomp")
	}
	directory, module := t.TempDir(), loadModule(t, "checksum")
	pool := newTestPool(t, Config{CacheDirectory: directory + "/cache", InputDirectory: directory + "/inputs", OutputDirectory: directory + "/outputs"})
	requireNoError(t, os.Mkdir(pool.config.InputDirectory, 0o700))
	for _, name := range []string{"key", "inputs/program", "outputs/other"} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), module, 0o600))
	}
	pool.executorConfig.makeCommand = func(arguments []string) (*exec.Cmd, error) {
		arguments[0] = probePrefix + directory
		return makeExecutorCommand(arguments)
	}
	runRequest(t, pool, Request{Program: model.MakeBlobRef(module), ProgramPath: directory + "/inputs/program"})
	if confinement := pool.GetConfinement(); *confinement != (Confinement{HasLandlock: true, HasSeccomp: true}) {
		t.Errorf("executor reports %v; expected both", confinement)
	}
	process := pool.takeIdleExecutor(model.BlobRef{}, runReservation)
	requireNoError(t, process.command.Process.Signal(syscall.SIGUSR1))
	waitUntil(t, "the executor exits", func() bool { return hasExited(process.command.Process.Pid) })
	pool.stopExecutor(process)
	if actions := string(process.stderr.data); actions != "read its program\n" {
		t.Errorf("executor can:\n%sexpected only that it reads its program", actions)
	}
}
