package node

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"

	"cepheid.example/ceres/internal/atomicfile"
	"cepheid.example/ceres/internal/transport"
)

// An abandoned device sends nothing, so that enough of them cannot go on as a second mesh
// that accepts jobs and drains their outboxes. It still serves the outcomes that it stores.

// abandonedName is the file that holds the ID of an abandoned device.
const abandonedName = "abandoned"

// restartAsAbandoned replaces the closed driver d with one that sends nothing.
func (n *Node) restartAsAbandoned(d *driver) error {
	if err := atomicfile.Write(n.directory.getPath(abandonedName), []byte(d.device.ID.String())); err != nil {
		return err
	}
	return n.startDriver(false)
}

func (d *driver) isolateIfAbandoned() error {
	path := d.node.directory.getPath(abandonedName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("check for an abandonment: %w", err)
	}
	if d.isAbandoned = string(content) == d.device.ID.String(); d.isAbandoned {
		d.node.logger.Error("this device sends nothing to other devices; see `ceres status`", "cause", transport.ErrAbandonmentProven, "file", path)
		d.join.mutex.Lock()
		d.join.exclusion = transport.ErrAbandonmentProven
		d.join.mutex.Unlock()
		d.transport.SetDropFilter(func(netip.AddrPort) bool { return true })
	}
	return nil
}
