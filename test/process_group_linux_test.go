package test

import (
	"os/exec"
	"syscall"
)

// cancelProcessGroup makes a timeout kill the children of command too. A node among them would hold its output open for ever.
func cancelProcessGroup(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}
