package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental"
)

// wazero decodes, validates and hashes every function body before it looks for machine code in its cache. An entry
// therefore holds the module's skeleton, whose bodies are empty, and the module's machine code under the skeleton's name.
// The interpreter has no machine code, so its entries hold the module. See journal/executor-start.md.
const (
	moduleFileName   = "module.wasm"
	skeletonFileName = "skeleton.wasm"
)

// openEntry loads the program of the entry in directory.
func openEntry(directory string) (*loadedProgram, error) {
	if module, err := os.ReadFile(filepath.Join(directory, moduleFileName)); err == nil {
		return openCachedProgram(makeCompilationContext(), chooseEngine(), directory, module)
	}
	skeleton, err := os.ReadFile(filepath.Join(directory, skeletonFileName))
	if err != nil {
		return nil, err
	}
	// A skeleton that was interpreted or compiled would trap, and that would be the job's outcome. wazero misses
	// its cache on a processor with other features. With several workers, a canceled context makes that an error.
	ctx, cancel := context.WithCancel(experimental.WithCompilationWorkers(context.Background(), 2))
	cancel()
	return openCachedProgram(ctx, wazero.NewRuntimeConfigCompiler(), directory, skeleton)
}

// completeEntry adds module or its skeleton to directory, in which wazero has just compiled module.
func completeEntry(directory string, module []byte) error {
	codePaths := listMachineCodeFiles(directory)
	if len(codePaths) == 0 {
		return os.WriteFile(filepath.Join(directory, moduleFileName), module, 0o600)
	}
	skeleton := removeFunctionBodies(module)
	program, err := openCachedProgram(makeCompilationContext(), chooseEngine(), directory, skeleton)
	if err != nil {
		return err
	}
	if err := errors.Join(program.close(), os.WriteFile(filepath.Join(directory, skeletonFileName), skeleton, 0o600)); err != nil {
		return err
	}
	skeletonPaths := slices.DeleteFunc(listMachineCodeFiles(directory), func(path string) bool { return slices.Contains(codePaths, path) })
	switch {
	case len(skeletonPaths) == 0 && slices.Equal(skeleton, module):
		return nil
	case len(codePaths) != 1 || len(skeletonPaths) != 1:
		return fmt.Errorf("wazero wrote %d files for a module and %d for its skeleton; expected 1 each", len(codePaths), len(skeletonPaths))
	}
	return os.Rename(codePaths[0], skeletonPaths[0])
}

func listMachineCodeFiles(directory string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(directory), "wazero-*/*") // fails only for a malformed pattern
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

// removeFunctionBodies returns a copy of a valid module in which every function only traps.
func removeFunctionBodies(module []byte) []byte {
	var failure *InvalidModuleError
	reader, skeleton := moduleReader{module[len(moduleHeader):], &failure}, []byte(moduleHeader)
	for len(reader.remaining) > 0 && failure == nil {
		id, content := reader.readByte(), reader.readNested()
		if id == sectionCode {
			content.remaining = extendVector(nil, slices.Repeat([][]byte{{3, 0, opcodeUnreachable, opcodeEnd}}, int(content.readCount()))...)
		}
		skeleton = appendSized(append(skeleton, id), content.remaining)
	}
	return skeleton
}
