package node

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"cepheid.example/ceres/internal/programs"
)

func TestStalledProgramUploadsBlockNoOther(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 1).nodes[0]
	var writers []*io.PipeWriter
	results := make(chan error)
	for range 4 * maxProgramValidations {
		reader, writer := io.Pipe()
		go func() {
			_, err := node.PutProgram(t.Context(), reader)
			results <- err
		}()
		_, err := writer.Write(make([]byte, 4000)) // returns once PutProgram has read it
		requireNoError(t, err)
		writers = append(writers, writer)
	}
	putProgram(t, node, "checksum")
	for _, writer := range writers {
		writer.CloseWithError(io.ErrUnexpectedEOF)
		if err := <-results; !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("PutProgram of an interrupted upload = %v; expected ErrUnexpectedEOF", err)
		}
	}
	if paths := listPaths(t, node.driver.Load().blobs.GetTemporaryDirectory(), "program-*"); len(paths) > 0 {
		t.Errorf("temporary files remain: %v", paths)
	}
}

func TestFullDiskAcceptsOnlyStoredPrograms(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 1).nodes[0]
	putProgram(t, node, "checksum")
	disk := node.driver.Load().disk
	disk.mutex.Lock()
	disk.budget = 1
	disk.mutex.Unlock()
	disk.expire()
	putProgram(t, node, "checksum")
	module, err := programs.Load("tally")
	requireNoError(t, err)
	if _, err := node.PutProgram(t.Context(), bytes.NewReader(module)); !errors.Is(err, ErrDiskFull) {
		t.Errorf("PutProgram of a new program = %v; expected ErrDiskFull", err)
	}
}
