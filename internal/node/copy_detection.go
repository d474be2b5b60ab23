package node

import (
	"errors"
	"time"

	"cepheid.example/ceres/internal/node/datadir"
)

// runStampRotation logs only the first of consecutive failures.
func (d *driver) runStampRotation() {
	rotations := time.NewTicker(datadir.StampInterval)
	defer rotations.Stop()
	for hasFailed := false; ; {
		select {
		case <-d.context.Done():
			return
		case <-rotations.C:
		}
		err := d.rotateStamp()
		if err != nil && !hasFailed && d.context.Err() == nil {
			d.node.logger.Warn("the stamp of the data directory was not replaced", "error", err)
		}
		hasFailed = err != nil
	}
}

// rotateStamp replaces the stamp of a running device. A copy keeps its wrong one until a view admits it.
func (d *driver) rotateStamp() error {
	isAdmitted, err := call(d.context, d, func(done func(bool)) { done(d.loaded.UnsavedRecord == nil) })
	if err != nil || !isAdmitted {
		return err
	}
	created, err := d.node.directory.CreateStamp()
	if err != nil {
		return err
	}
	loadErr, err := call(d.context, d, func(done func(error)) {
		record, err := datadir.LoadDeviceRecord(d.storage)
		if err != nil {
			done(err)
			return
		}
		record.Stamp = created
		record.Save(d.storage)
		d.storage.Sync(func() { done(nil) })
	})
	if err != nil || loadErr != nil {
		return errors.Join(err, loadErr)
	}
	return d.node.directory.DeleteOtherStamps(created)
}

// runCommitMarkerRefresh calls refresh within datadir.CommitMarkerInterval of each commit.
func (d *driver) runCommitMarkerRefresh() {
	for commits, pause := d.storeCommitted, (<-chan time.Time)(nil); ; {
		select {
		case <-d.context.Done():
			return
		case <-pause:
			commits = d.storeCommitted
		case <-commits:
			commits, pause = nil, time.After(datadir.CommitMarkerInterval)
			d.commitMarker.Refresh()
		}
	}
}
