package node

import (
	"errors"
	"fmt"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/ledger"
)

// errHistoryLost ends a driver whose history has lost (V7).
var errHistoryLost = errors.New("another history of the mesh goes on in place of this device's")

// forkReportName is an empty file that exists if the latest driver has reported a fork that no resize has resolved. A contact can be too short for a view to record it.
const forkReportName = "fork-reported"

func (h host) OnForkReported() {
	if err := atomicfile.Write(h.node.directory.GetPath(forkReportName), nil); err != nil {
		h.node.logger.Error("cannot store the report of a fork", "error", err)
	}
}

func (h host) OnForkResolved() { h.deleteForkReport() }

// deleteForkReport also precedes the state machines, which start without the report.
func (d *driver) deleteForkReport() {
	if err := os.RemoveAll(d.node.directory.GetPath(forkReportName)); err != nil {
		d.node.logger.Warn("cannot delete the report of a fork", "error", err)
	}
}

func (h host) OnHistoryLost() { h.cancel(errHistoryLost) }

// leaveLostHistory converts the store if d.lostFork is set. The new device ID is saved first, so that the old one never runs without its votes.
func (d *driver) leaveLostHistory() error {
	if d.lostFork == nil {
		return nil
	}
	d.node.logger.Warn("rejoining as a new device, and committing this device's jobs again", "cause", errHistoryLost, "shared_epoch", d.lostFork.SharedEpoch)
	err := ledger.New(d.storage).LeaveHistory(d.lostFork, d.storage.Flush)
	if err != nil {
		return fmt.Errorf("move the store to the history that goes on: %w", err)
	}
	return nil
}
