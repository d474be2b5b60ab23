package harness

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

func (c *Cluster) getSharedCacheDirectory() string { return filepath.Join(c.directory, "cache") }

// fillSharedCache compiles the built-in programs once. Otherwise the nodes would all do so at the same time.
func (c *Cluster) fillSharedCache(ctx context.Context) error {
	pool, err := sandbox.NewPool(sandbox.Config{Workers: 1, CacheDirectory: c.getSharedCacheDirectory(), InputDirectory: c.directory})
	if err != nil {
		return err
	}
	defer pool.Close()
	for _, builtin := range programs.List() {
		module, err := programs.Load(builtin.Name)
		if err != nil {
			return err
		}
		path := filepath.Join(c.directory, builtin.Name+".wasm")
		err = os.WriteFile(path, module, 0o600)
		if err != nil {
			return err
		}
		err = pool.Prepare(ctx, model.MakeBlobRef(module), path)
		if err != nil {
			return fmt.Errorf("compile the built-in program %q: %w", builtin.Name, err)
		}
	}
	return nil
}
