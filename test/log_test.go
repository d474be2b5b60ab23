//go:build linux

package test

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodeWorksWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, breakLog := range map[string]func(t *testing.T, reader, writer *os.File){
		"closed": func(t *testing.T, reader, _ *os.File) { requireNoError(t, reader.Close()) },
		"blocked": func(t *testing.T, _, writer *os.File) {
			capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			requireNoError(t, err)
			_, err = writer.Write(make([]byte, capacity))
			requireNoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			requireNoError(t, err)
			defer reader.Close()
			defer writer.Close()
			breakLog(t, reader, writer)
			u := user{t: t, dataDirectory: t.TempDir(), stdin: "input"}
			u.runCeres(0, "init")
			node := u.newCommand(executable, "node", "--workers", "1")
			node.Stderr = writer
			requireNoError(t, node.Start())
			u.waitUntilReady()
			u.runCeres(0, "pause") // Each of these two logs a line.
			u.runCeres(0, "resume")
			u.runCeres(0, "run", "checksum", "-")
			requireNoError(t, node.Process.Signal(syscall.SIGTERM))
			requireNoError(t, node.Wait())
		})
	}
}
