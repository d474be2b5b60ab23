package node

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/gofrs/flock"

	"cepheid.example/ceres/internal/programs"
)

const (
	// precompilationDelay leaves the processor and the disk to joining and catching up.
	precompilationDelay    = 30 * time.Second
	precompilationLockName = "ceres-precompile.lock"
	// minPrecompilationSpace is several times the 47 MB that the programs and their machine code take.
	minPrecompilationSpace = 256 << 20
)

// runPrecompilation compiles the built-in programs before a job needs them. Only one of
// the nodes on a machine does: jobs move to a worker that has their program ready.
func (d *driver) runPrecompilation() {
	select {
	case <-time.After(precompilationDelay):
	case <-d.context.Done():
		return
	}
	if d.node.config.Workers == 0 || d.node.isRejectingJobs.Load() || d.disk.isLow(minPrecompilationSpace) {
		return
	}
	lock := flock.New(filepath.Join(os.TempDir(), precompilationLockName))
	defer lock.Close()
	// A lock file that cannot be opened is no evidence of another node.
	isLocked, err := lock.TryLock()
	if !isLocked && err == nil {
		return
	}
	err = d.compileBuiltinPrograms()
	if err != nil && d.context.Err() == nil {
		d.node.logger.Warn("cannot compile the built-in programs in advance", "error", err)
	}
	debug.FreeOSMemory()
	<-d.context.Done()
}

func (d *driver) compileBuiltinPrograms() error {
	for _, builtin := range programs.List() {
		module, err := programs.Load(builtin.Name)
		if err != nil {
			return err
		}
		err = d.compileModule(module)
		if err != nil {
			return err
		}
	}
	return nil
}

// compileModule also stores module, so that no job has to fetch it.
func (d *driver) compileModule(module []byte) error {
	program, err := d.storeProgram(d.context, bytes.NewReader(module))
	if err != nil {
		return err
	}
	defer d.blobs.Pin(program)()
	path, err := d.programPaths.getPath(d.blobs, program)
	if err != nil {
		return err
	}
	err = d.sandbox.Prepare(d.context, program, path)
	if err != nil {
		return err
	}
	d.validPrograms.add(program.Digest)
	d.loop.post(func() { d.core.RecordCompiledProgram(program) })
	return nil
}
