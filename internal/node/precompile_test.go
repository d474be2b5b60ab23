package node

import (
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestBuiltinProgramsAreStoredAndCompiledWithoutAJob(t *testing.T) {
	t.Parallel()
	mesh := &testMesh{t: t, root: t.TempDir()}
	config := mesh.makeConfig("node0")
	config.CompileCacheDirectory = filepath.Join(mesh.root, "cache")
	_, err := Init(config.DataDirectory, 0, "")
	requireNoError(t, err)
	d := mesh.startNode(config).driver.Load()

	requireNoError(t, d.compileBuiltinPrograms())

	var moduleSize int64
	for _, builtin := range programs.List() {
		module, err := programs.Load(builtin.Name)
		requireNoError(t, err)
		moduleSize += int64(len(module))
		if _, isStored := d.blobs.Lookup(model.MakeBlobRef(module).Digest); !isStored {
			t.Errorf("program %s is not stored", builtin.Name)
		}
	}
	if size := sumFileSizes(config.CompileCacheDirectory); size < moduleSize {
		entries, _ := os.ReadDir(config.CompileCacheDirectory)
		t.Errorf("the cache has %d bytes in %d entries; expected more than the modules' %d", size, len(entries), moduleSize)
	}
}
