package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// wazero names a file after the processor's features, so a cache from another device has an intact entry that it misses.
func TestSkeletonIsNeverCompiled(t *testing.T) {
	request, cache := makeRequest(t, loadModule(t, "checksum"), nil), diskCache{t.TempDir()}
	requireNoError(t, compileProgram(cache, request.Program, request.ProgramPath))
	directory := cache.getEntryPath(request.Program.Digest)
	paths := listMachineCodeFiles(directory)
	if len(paths) == 0 {
		t.Skip("the interpreter caches no machine code")
	}
	requireNoError(t, os.Rename(paths[0], paths[0]+"0"))
	checksum, err := computeEntryChecksum(directory, request.Program.Digest)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(directory, checksumFileName), checksum, 0o600))
	if _, err := loadProgram(cache, request.Program); !errors.Is(err, errUnusableEntry) {
		t.Errorf("loadProgram returned %v; expected %v", err, errUnusableEntry)
	}
	if paths := listMachineCodeFiles(directory); len(paths) != 1 {
		t.Errorf("the entry has the machine code %q; expected none for the skeleton", paths)
	}
}
