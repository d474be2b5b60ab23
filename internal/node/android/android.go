// Package android detects the restrictions under which Android runs a command-line program.
package android

import (
	"os"
	"path/filepath"
	"runtime"
)

// IsHost reports whether this process runs on Android, which a Linux build can too. Android's
// seccomp filter kills the caller of a system call that it does not list, such as statx before version 11.
func IsHost() bool {
	_, err := os.Lstat("/system/bin/app_process")
	return err == nil || runtime.GOOS == "android"
}

// SplitArguments divides os.Args[1:] into those of the system's linker and those of the program.
//
// Termux from Google Play may not execute its own files, and runs "linker64 PROGRAM ARGUMENTS...".
// /proc/self/exe is then the linker, and Go, which bypasses libc, sees PROGRAM as the first argument.
func SplitArguments() (linkerArguments, programArguments []string) {
	executable, _ := os.Executable() // An unknown executable is no linker.
	if filepath.Base(executable) == "linker64" && len(os.Args) > 1 {
		return os.Args[1:2], os.Args[2:]
	}
	return nil, os.Args[1:]
}
