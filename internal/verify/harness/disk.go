package harness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cepheid.example/ceres/client"
)

// EraseDisk deletes the data directory of a stopped node.
func (n *Node) EraseDisk() error {
	if n.IsRunning() {
		return fmt.Errorf("erase the disk of %v: it is running", n)
	}
	return os.RemoveAll(n.DataDirectory)
}

func (n *Node) getBackupDirectory() string { return n.DataDirectory + ".backup" }

// BackUpDisk copies the data directory of a stopped node, in place of any earlier backup.
func (n *Node) BackUpDisk() error {
	if n.IsRunning() {
		return fmt.Errorf("back up the disk of %v: it is running", n)
	}
	return replaceDirectory(n.getBackupDirectory(), n.DataDirectory)
}

// SnapshotDisk is BackUpDisk for a running node, which it suspends meanwhile.
func (n *Node) SnapshotDisk() error {
	process := n.process.Load()
	if process == nil {
		return fmt.Errorf("take a snapshot of %v: it is not running", n)
	}
	targets := []*os.Process{process.command.Process}
	return errors.Join(setSuspended(targets, true), replaceDirectory(n.getBackupDirectory(), n.DataDirectory), setSuspended(targets, false))
}

// RestoreDisk replaces the data directory of a stopped node with the backup of source:
// an old disk if source is the node itself, and a clone otherwise.
func (n *Node) RestoreDisk(source *Node) error {
	if err := n.EraseDisk(); err != nil {
		return err
	}
	return replaceDirectory(n.DataDirectory, source.getBackupDirectory())
}

// replaceDirectory copies source to destination with its permissions, which os.CopyFS would widen.
func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	sourceFiles := os.DirFS(source)
	return fs.WalkDir(sourceFiles, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.Mkdir(filepath.Join(destination, path), info.Mode().Perm())
		}
		content, err := fs.ReadFile(sourceFiles, path)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(destination, path), content, info.Mode().Perm())
	})
}

// FlipBits inverts one random bit in each of up to fileCount random files of a
// stopped node, and returns their paths.
func (c *Cluster) FlipBits(node *Node, fileCount int) ([]string, error) {
	if node.IsRunning() {
		return nil, fmt.Errorf("flip bits of %v: it is running", node)
	}
	var paths []string
	err := filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || entry.Name() == client.AddressFileName || entry.Name() == client.TokenFileName {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	paths = paths[:min(fileCount, len(paths))]
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		content[c.random.IntN(len(content))] ^= 1 << c.random.IntN(8)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return nil, err
		}
	}
	return paths, nil
}
