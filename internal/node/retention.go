package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"

	"cepheid.example/ceres/internal/node/atomicfile"
)

const (
	// retainedName is the file that holds identity.Device.RetainedInstance.
	retainedName = "retained"
	// originalRetainedName holds that file in a copied directory, until Config.IsMoved declares that the original never runs again.
	originalRetainedName = "retained-original"
)

// loadRetainedInstance reads the file. It first renames it if isCopy: a copy of a directory does not inherit the admission of its original.
func (d *driver) loadRetainedInstance(isCopy bool) (err error) {
	directory := d.node.directory
	path, originalPath := directory.GetPath(retainedName), directory.GetPath(originalRetainedName)
	if isCopy {
		err = os.Rename(path, originalPath)
	} else if d.node.config.IsMoved && !directory.HasEntry(retainedName) {
		err = os.Rename(originalPath, path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("move the retained instance: %w", err)
	}
	if isCopy && !d.loaded.IsRelocated {
		return os.RemoveAll(originalPath) // The original runs.
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the retained instance: %w", err)
	}
	d.savedRetainedInstance, _ = strconv.ParseUint(string(content), 10, 64) // A damaged file names no retained ID.
	d.device.RetainedInstance = d.savedRetainedInstance
	return nil
}

// saveRetainedInstance updates the file if the installed view retains this device's ID.
func (d *driver) saveRetainedInstance() {
	if d.savedRetainedInstance == d.device.Instance || !d.gate.IsRetained() {
		return
	}
	d.savedRetainedInstance = d.device.Instance
	if err := atomicfile.Write(d.node.directory.GetPath(retainedName), strconv.AppendUint(nil, d.device.Instance, 10)); err != nil {
		d.node.logger.Warn("cannot save the retained instance, so this device needs the current invite if its ID changes", "error", err)
	}
}
