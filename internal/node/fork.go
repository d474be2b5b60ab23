package node

import (
	"errors"
	"fmt"

	"cepheid.example/ceres/internal/protocol/ledger"
)

// errHistoryLost ends a driver whose history has lost (V7).
var errHistoryLost = errors.New("another history of the mesh goes on in place of this device's")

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
