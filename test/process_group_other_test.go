//go:build !linux

package test

import "os/exec"

func cancelProcessGroup(*exec.Cmd) {}
