package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestPoolsShareTheCache(t *testing.T) {
	t.Parallel()
	config := Config{CacheDirectory: t.TempDir()}
	request := makeRequest(t, loadModule(t, "checksum"), nil)
	var pools sync.WaitGroup
	for range 6 {
		pool := newTestPool(t, config)
		pools.Go(func() {
			if err := pool.Prepare(t.Context(), request.Program, request.ProgramPath); err != nil {
				t.Error(err)
			}
		})
	}
	pools.Wait()
	pool := newTestPool(t, config)
	requireChecksum(t, pool, loadModule(t, "checksum"))
	if count := pool.GetStats().Compilations; count != 0 {
		t.Errorf("%d compilations with a warm cache; expected 0", count)
	}
}

func TestFormerCacheFormatIsRemoved(t *testing.T) {
	t.Parallel()
	config := Config{CacheDirectory: t.TempDir()}
	entry := filepath.Join(config.CacheDirectory, "v3-"+runtime.GOARCH, "entry")
	requireNoError(t, os.MkdirAll(entry, 0o700))
	newTestPool(t, config)
	if _, err := os.Stat(entry); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("stat of %s gives %v; expected that it does not exist", entry, err)
	}
}

func flipBit(t *testing.T, path string, offset int) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[offset%len(content)] ^= 0x10
	requireNoError(t, os.WriteFile(path, content, 0o600))
}

func TestDamagedCacheEntryIsRecompiled(t *testing.T) {
	t.Parallel()
	module := loadModule(t, "checksum")
	first := newTestPool(t, Config{})
	requireChecksum(t, first, module)
	var paths []string
	requireNoError(t, filepath.WalkDir(first.cache.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	if len(paths) == 0 {
		t.Fatal("the cache has no files")
	}
	for _, path := range paths {
		// Offset 18 is in wazero's table of function offsets; -1 removes the file.
		for _, offset := range []int{0, 18, 500, -1} {
			if offset < 0 {
				requireNoError(t, os.Remove(path))
			} else {
				flipBit(t, path, offset)
			}
			pool := newTestPool(t, first.config)
			requireChecksum(t, pool, module)
			if count := pool.GetStats().Compilations; count != 1 {
				t.Errorf("%d compilations after damage to %s at %d; expected 1", count, path, offset)
			}
		}
	}
}

func TestDamagedProgramFileIsAnError(t *testing.T) {
	t.Parallel()
	module := loadModule(t, "checksum")
	request := makeRequest(t, module, nil)
	flipBit(t, request.ProgramPath, 300)
	pool := newTestPool(t, Config{})
	if _, err := pool.Run(t.Context(), request); !errors.Is(err, ErrCorruptProgram) {
		t.Errorf("error is %v; expected ErrCorruptProgram", err)
	}
	requireChecksum(t, pool, module)
	if _, err := newTestPool(t, pool.config).Run(t.Context(), request); err != nil {
		t.Errorf("error is %v with a warm cache; expected a run of the cached module", err)
	}
}

func TestUnwritableCacheIsNotTheModulesFault(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	module := loadModule(t, "checksum")
	requireNoError(t, errors.Join(os.Remove(pool.cache.directory), os.WriteFile(pool.cache.directory, nil, 0o600)))
	if result, err := pool.Run(t.Context(), makeRequest(t, module, nil)); err == nil {
		t.Errorf("result is %+v; expected an error", result)
	}
	requireNoError(t, os.Remove(pool.cache.directory))
	requireChecksum(t, pool, module)
}

func TestCacheEvictsLeastRecentlyUsedEntries(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{MaxCacheSize: 3 * minEntrySize})
	abandonedPath := makeTemporaryPath(pool.cache.directory)
	requireNoError(t, errors.Join(os.Mkdir(abandonedPath, 0o700), os.Chtimes(abandonedPath, time.Time{}, time.Unix(1, 0))))
	var digests []model.Digest
	for index := range 4 {
		if index == 3 {
			requireChecksum(t, pool, makeVariant(loadModule(t, "checksum"), 0))
		}
		request := makeRequest(t, makeVariant(loadModule(t, "checksum"), index), nil)
		requireNoError(t, pool.Prepare(t.Context(), request.Program, request.ProgramPath))
		requireNoError(t, os.Chtimes(pool.cache.getEntryPath(request.Program.Digest), time.Time{}, time.Unix(int64(index+1), 0)))
		digests = append(digests, request.Program.Digest)
	}
	for index, digest := range digests {
		if isCached := pool.cache.hasEntry(digest); isCached != (index != 1) {
			t.Errorf("program %d is cached: %t; expected only program 1 to be evicted", index, isCached)
		}
	}
	if _, err := os.Stat(abandonedPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("abandoned directory remains: %v", err)
	}
}

func TestCacheCanBeDeletedUnderARunningExecutor(t *testing.T) {
	t.Parallel()
	pool := newTestPool(t, Config{})
	module := loadModule(t, "checksum")
	requireChecksum(t, pool, module)
	requireNoError(t, os.RemoveAll(pool.config.CacheDirectory))
	requireChecksum(t, pool, makeVariant(module, 1))
	if count := pool.GetStats().Compilations; count != 2 {
		t.Errorf("%d compilations; expected one for each program", count)
	}
}
