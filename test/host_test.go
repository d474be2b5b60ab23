//go:build linux

package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
)

// hostProcess is a node that a shell script has started on an unusual host.
type hostProcess struct {
	*exec.Cmd
	log bytes.Buffer
}

// spawnAfterScript runs script in directory, behind the command prefix, and then a node in the same process.
func (u user) spawnAfterScript(directory, script string, prefix ...string) *hostProcess {
	u.t.Helper()
	prefix = append(prefix, "sh", "-ec", script+`; exec "$0" node --workers 1`, executable)
	process := &hostProcess{Cmd: u.newCommand(prefix[0], prefix[1:]...)}
	process.Dir, process.Stderr = directory, &process.log
	requireNoError(u.t, process.Start())
	u.t.Cleanup(func() {
		if log := process.kill(); u.t.Failed() {
			u.t.Log(log)
		}
	})
	return process
}

// kill returns the log.
func (p *hostProcess) kill() string {
	_ = p.Process.Kill()
	_ = p.Wait()
	return p.log.String()
}

var mountNamespacePrefix = []string{"unshare", "--map-root-user", "--mount"}

// createHost returns a directory whose entry "data" is the founder of a mesh. It skips the test unless probeScript can mount there.
func createHost(t *testing.T, probeScript string) (directory string, founder user) {
	t.Helper()
	directory = t.TempDir()
	founder = user{t: t, dataDirectory: filepath.Join(directory, "data")}
	founder.runCeres(0, "init")
	probe := founder.newCommand("unshare", "--map-root-user", "--mount", "sh", "-ec", probeScript)
	probe.Dir = directory
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("cannot run %q in a mount namespace: %v: %s", probeScript, err, output)
	}
	return directory, founder
}

func TestReadOnlyRootKeepsItsDeviceID(t *testing.T) {
	t.Parallel()
	const script = `echo $$ >machine-id; mount --bind machine-id /etc/machine-id
		mount --bind data data; mount -o remount,bind,ro /; export TMPDIR=/absent HOME=/absent`
	directory, founder := createHost(t, script)
	// A mesh that was created outside the namespace has recorded the real machine ID.
	requireNoError(t, os.RemoveAll(founder.dataDirectory))
	requireNoError(t, os.Mkdir(founder.dataDirectory, 0o700))
	var devices []string
	for _, suffix := range []string{`; "$0" init >/dev/null`, ""} {
		process := founder.spawnAfterScript(directory, script+suffix, mountNamespacePrefix...)
		founder.waitUntilReady()
		devices = append(devices, founder.getStatus().DeviceID)
		requireEqual(t, founder.withStdin(tallyInput).runCeres(0, "run", "tally", "-", "--id", "job").stdout, tallyOutput)
		process.kill()
	}
	requireEqual(t, devices[1], devices[0])
}

func TestOverlayIsCurrentUnlessItsUpperLayerIsLost(t *testing.T) {
	t.Parallel()
	const script = `mkdir -p upper work merged; mount -t overlay -o userxattr,lowerdir=data,upperdir=upper,workdir=work none merged
		mount --bind merged data`
	directory, founder := createHost(t, script)
	t.Cleanup(func() { _ = os.Chmod(filepath.Join(directory, "work", "work"), 0o700) }) // the kernel creates it with mode 0
	// The node's files are visible outside its namespace only in the upper layer.
	observer := user{t: t, dataDirectory: filepath.Join(directory, "upper")}
	process := founder.spawnAfterScript(directory, script, mountNamespacePrefix...)
	waitUntil(t, "the node reports a restored directory", func() bool {
		return strings.Contains(observer.runProgram(executable, "status", "--json").stdout, `"code":"restored"`)
	})
	process.kill()
	for _, suffix := range []string{"; export CERES_MOVED=1", "; chown -R 0:0 data"} {
		process = founder.spawnAfterScript(directory, script+suffix, mountNamespacePrefix...)
		observer.waitUntilReady()
		process.kill()
	}
}

// As on exFAT that another user has mounted, the token's mode is wide and cannot be changed.
func TestNodeStartsWithAFixedTokenMode(t *testing.T) {
	t.Parallel()
	const script = "echo 0123456789abcdef >data/api-token; chmod 666 data/api-token; mount --bind -o ro data/api-token data/api-token"
	directory, founder := createHost(t, script)
	process := founder.spawnAfterScript(directory, script, mountNamespacePrefix...)
	founder.waitUntilReady()
	requireContains(t, process.kill(), "other users of this device can read the token")
}

func TestDataDirectoryNameInLatin1(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	founder := user{t: t, dataDirectory: filepath.Join(root, "donn\xe9es")}
	founder.runCeres(0, "init")
	stopNode := founder.startNode()
	device := founder.getStatus().DeviceID
	requireEqual(t, founder.withStdin(tallyInput).runCeres(0, "run", "tally", "-", "--id", "job").stdout, tallyOutput)
	stopNode()
	// With the same variable, version 0.1.0 used this name.
	requireNoError(t, os.Rename(founder.dataDirectory, filepath.Join(root, "donn\ufffdes")))
	founder.startNode()
	requireEqual(t, founder.getStatus().DeviceID, device)
}

func TestConnectionsBeyondTheOpenFileLimit(t *testing.T) {
	t.Parallel()
	const limit = 256
	founder := user{t: t, dataDirectory: t.TempDir()}
	founder.runCeres(0, "init")
	process := founder.spawnAfterScript("", fmt.Sprint("ulimit -n ", limit))
	founder.waitUntilReady()
	address, err := os.ReadFile(filepath.Join(founder.dataDirectory, client.AddressFileName))
	requireNoError(t, err)
	for range limit + 50 {
		connection, err := net.Dial("tcp", string(address))
		requireNoError(t, err)
		defer connection.Close()
		_, err = connection.Write([]byte("GET /v1/status HTTP/1.1\r\nHost: x\r\n\r\n"))
		requireNoError(t, err)
	}
	requireEqual(t, founder.withStdin(tallyInput).runCeres(0, "run", "tally", "-", "--id", "job").stdout, tallyOutput)
	if log := process.kill(); strings.Contains(log, "too many open files") {
		t.Error("the node ran out of descriptors")
	}
}

func TestServiceRestartsAfterACrash(t *testing.T) {
	t.Parallel()
	founder := user{t: t, dataDirectory: t.TempDir()}
	founder.runCeres(0, "init")
	process := founder.spawnAfterScript("", "ulimit -c 0")
	founder.waitUntilReady()
	requireNoError(t, process.Process.Signal(syscall.SIGQUIT)) // the runtime exits as after a panic
	_ = process.Wait()
	unit, err := os.ReadFile("../packaging/ceres.service")
	requireNoError(t, err)
	requireContains(t, string(unit), "\nRestart=always\n", "\nStartLimitIntervalSec=0\n")
	exitCode := process.ProcessState.ExitCode()
	if regexp.MustCompile(fmt.Sprintf(`(?m)^RestartPreventExitStatus=.*\b%d\b`, exitCode)).Match(unit) {
		t.Errorf("the unit prevents a restart after exit code %d of a crash", exitCode)
	}
}

func killChildren(parentID int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parentID))
	for _, path := range paths {
		children, _ := os.ReadFile(path)
		for child := range strings.FieldsSeq(string(children)) {
			childID, err := strconv.Atoi(child)
			if err == nil {
				_ = syscall.Kill(childID, syscall.SIGKILL)
			}
		}
	}
}

func TestExecutorsThatKeepBeingKilledAreReportedAndCauseNoOutcome(t *testing.T) {
	t.Parallel()
	founder := user{t: t, dataDirectory: t.TempDir()}
	founder.runCeres(0, "init")
	process := founder.spawnAfterScript("", "true")
	founder.waitUntilReady()
	const iterationCount = 500_000_000
	submitter := founder.withStdin(string(programs.BuildSpinInput(iterationCount, 1)))
	ctx, stopKilling := context.WithCancel(t.Context())
	defer stopKilling()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			killChildren(process.Process.Pid)
		}
	}()
	submitter.runCeres(0, "submit", "spin", "-", "--id", "job")
	waitUntil(t, "status reports the failures", func() bool {
		return strings.Contains(founder.runProgram(executable, "status", "--json").stdout, "executions_failing")
	})
	stopKilling()
	requireEqual(t, submitter.runCeres(0, "run", "spin", "-", "--id", "job").stdout, string(programs.ComputeSpinOutput(iterationCount, 1)))
}
