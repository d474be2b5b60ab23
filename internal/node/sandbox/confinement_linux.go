package sandbox

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"github.com/elastic/go-seccomp-bpf/arch"
	"github.com/landlock-lsm/go-landlock/landlock"
	access "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/android"
)

// allowedSystemCalls are those of the Go runtime, of glibc's threads in a cgo build, and of
// file access, which Landlock restricts. Each architecture has a subset of the names.
const allowedSystemCalls = `
	brk madvise mmap mmap2 mprotect munmap
	exit exit_group futex futex_time64 getpid gettid restart_syscall rseq sched_getaffinity sched_yield set_robust_list set_thread_area
	rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack sigreturn
	clock_gettime clock_gettime64 clock_nanosleep getrandom nanosleep
	epoll_create1 epoll_ctl epoll_pwait epoll_wait eventfd2
	close fstat fstat64 fsync getdents64 lseek _llseek pread64 read write
	fstatat64 getcwd mkdirat newfstatat openat renameat renameat2 unlinkat`

// restrictAccess applies what the kernel offers to all threads of the calling executor.
func restrictAccess(settings *executorSettings) Confinement {
	// Android's filter would kill the caller of Landlock.
	hasLandlock := !android.IsHost() && applyLandlock(settings) == nil
	return Confinement{HasLandlock: hasLandlock, HasSeccomp: applySeccomp() == nil}
}

// applyLandlock permits no listing of the input and output directories. Their files are
// named by digests and random text, so an executor can open only those that it is told of.
func applyLandlock(settings *executorSettings) error {
	_, err := access.LandlockGetABIVersion() // BestEffort succeeds without Landlock too.
	if err != nil {
		return err
	}
	cacheRule := landlock.RODirs(settings.cacheDirectory)
	if settings.isCompiler {
		cacheRule = landlock.RWDirs(settings.cacheDirectory)
	}
	return landlock.V6.BestEffort().Restrict(
		cacheRule.IgnoreIfMissing(),
		landlock.PathAccess(access.AccessFSReadFile, settings.inputDirectory).IgnoreIfMissing(),
		landlock.PathAccess(access.AccessFSMakeReg|access.AccessFSWriteFile|access.AccessFSTruncate, filepath.Dir(settings.outputPath)).IgnoreIfMissing(),
	)
}

func applySeccomp() error {
	architecture, err := arch.GetInfo("")
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(strings.Fields(allowedSystemCalls), func(name string) bool {
		_, exists := architecture.SyscallNames[name]
		return !exists
	})
	conditionalCalls := []seccomp.NameWithConditions{
		{Name: "clone", Conditions: seccomp.ArgumentConditions{{Argument: 0, Operation: seccomp.BitsSet, Value: unix.CLONE_THREAD}}},
		{Name: "tgkill", Conditions: seccomp.ArgumentConditions{{Argument: 0, Operation: seccomp.Equal, Value: uint64(os.Getpid())}}},
	}
	// The thread that sets no_new_privs must load the filter.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: seccomp.Policy{
		DefaultAction: seccomp.ActionErrno,
		Syscalls: []seccomp.SyscallGroup{
			{Action: seccomp.ActionAllow, Names: names, NamesWithCondtions: conditionalCalls},
			// A filter cannot read the flags of clone3. After ENOSYS, glibc uses clone.
			{Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS), Names: []string{"clone3"}},
		},
	}})
}
