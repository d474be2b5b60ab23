package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
)

// abandonedName is the file that holds the ID of an abandoned device.
const abandonedName = "abandoned"

func (d *driver) loadAbandonment() (isAbandoned bool, err error) {
	content, err := os.ReadFile(d.node.directory.GetPath(abandonedName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("check for an abandonment: %w", err)
	}
	return string(content) == d.device.ID.String(), nil
}

func (h host) OnAbandonmentChanged(isAbandoned bool) {
	path := h.node.directory.GetPath(abandonedName)
	var err error
	if isAbandoned {
		h.node.logger.Error("a recovery has abandoned this device; see `ceres status`", "file", path)
		err = atomicfile.Write(path, []byte(h.device.ID.String()))
	} else {
		h.node.logger.Warn("this device is no longer abandoned, because it is a member of a working mesh")
		err = os.RemoveAll(path)
	}
	if err != nil {
		h.cancel(fmt.Errorf("record the abandonment: %w", err))
	}
}
