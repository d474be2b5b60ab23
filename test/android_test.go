//go:build linux

package test

import (
	"log"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	seccomp "github.com/elastic/go-seccomp-bpf"
)

func TestNodeAvoidsSystemCallsThatAndroidTraps(t *testing.T) {
	t.Parallel()
	// The new root has this system's entries and the file by which Android is recognized.
	const script = `mkdir -p root; mount -t tmpfs none root; mkdir -p root/system/bin root/host; : >root/system/bin/app_process
		mount --rbind / root/host; for entry in /*; do ln -s "host$entry" "root$entry"; done`
	directory, founder := createHost(t, script)
	testExecutable, err := os.Executable()
	requireNoError(t, err)
	founder.environment = []string{"TEST_EXECUTABLE=" + testExecutable, trappedProgramVariable + "=" + executable}
	founder.spawnAfterScript(directory, script+`; exec unshare --root root "$TEST_EXECUTABLE"`, mountNamespacePrefix...)
	founder.waitUntilReady()
	requireEqual(t, founder.withStdin(tallyInput).runCeres(0, "run", "tally", "-", "--id", "job").stdout, tallyOutput)
}

// trappedProgramVariable makes the test binary become a node of that program, under a filter like that of Android 10.
const trappedProgramVariable = "TRAPPED_PROGRAM"

//nolint:gochecknoinits // It must precede the build in TestMain.
func init() {
	program := os.Getenv(trappedProgramVariable)
	if program == "" {
		return
	}
	runtime.LockOSThread()
	err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Policy: seccomp.Policy{
		DefaultAction: seccomp.ActionAllow,
		Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionTrap, Names: []string{"statx", "landlock_create_ruleset"}}},
	}})
	if err == nil {
		err = syscall.Exec(program, []string{program, "node", "--workers", "1", "--moved"}, os.Environ()) // The new root changes the real path.
	}
	log.Fatal(err)
}

// A link to the binary stands in for Android's linker: it is /proc/self/exe, and gets the program's path as its first argument.
func TestProgramStartedThroughTheLinkerRunsJobs(t *testing.T) {
	t.Parallel()
	linker := filepath.Join(t.TempDir(), "linker64")
	requireNoError(t, os.Link(executable, linker))
	result := user{t: t, dataDirectory: t.TempDir()}.withStdin(tallyInput).runProgram(linker, executable, "check", "tally", "-")
	if result.stdout != tallyOutput {
		t.Errorf("check gave %+v; expected the output %q", result, tallyOutput)
	}
}
