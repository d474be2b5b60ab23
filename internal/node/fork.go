package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/atomicfile"
	"cepheid.example/ceres/internal/ledger"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/store"
)

// lostJobsName is the file, beside a store that lost a fork, that lists the job IDs that the mesh may lack.
const lostJobsName = "job-ids.json"

// lostForkError ends a driver whose history has lost (V7).
type lostForkError struct{ model.Fork }

func (e *lostForkError) Error() string {
	return fmt.Sprintf("a larger mesh at %s has had another history since epoch %d", e.Witness.Address, e.SharedEpoch)
}

func (h host) OnHistoryLost(fork model.Fork) { h.cancel(&lostForkError{fork}) }

// replaceForkedStore sets the closed store aside with its list of job IDs, and rejoins
// as a new device with the records from before the fork. The blobs stay where they are.
func (n *Node) replaceForkedStore(lost *lostForkError) error {
	ids, err := n.copySharedRecords(lost.SharedEpoch)
	if err != nil {
		return fmt.Errorf("%w; copy the earlier records: %w", lost, err)
	}
	path := n.directory.makeAsidePath(forkedPrefix)
	if err := n.directory.setStoreAside(path, ids); err != nil {
		return fmt.Errorf("%w; set the store aside: %w", lost, err)
	}
	n.logger.Error("rejoining as a new device; see `ceres status`", "cause", lost, "forked_copy", path, "job_count", len(ids))
	return n.startDriver(restartCause{lostFork: &lost.Fork})
}

// copySharedRecords fills the store that openStore adopts once the present one is gone.
func (n *Node) copySharedRecords(sharedEpoch model.Epoch) (ids []string, err error) {
	targetPath := n.directory.getPath(nextStoreName)
	if err := os.RemoveAll(targetPath); err != nil {
		return nil, err
	}
	source, err := n.directory.openStore(store.Options{Logger: n.logger})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	target, err := store.Open(targetPath, store.Options{Logger: n.logger})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	defer recoverFailure(&err)
	// A sync for each shard would take minutes on an SD card.
	const shardsPerFlush = 64
	shardCount := 0
	ids, err = ledger.New(source).CopySharedRecords(ledger.New(target), sharedEpoch, func() error {
		shardCount++
		if shardCount%shardsPerFlush != 0 {
			return nil
		}
		return target.Flush()
	})
	return ids, errors.Join(err, target.Flush())
}

func (d *dataDirectory) setStoreAside(path string, ids []string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	list, _ := json.MarshalIndent(append([]string{}, ids...), "", "") // cannot fail for strings
	if err := errors.Join(atomicfile.Write(filepath.Join(path, lostJobsName), list), atomicfile.SyncDirectory(d.path)); err != nil {
		return err
	}
	if err := os.Rename(d.getPath(storeName), filepath.Join(path, filepath.Base(storeName))); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(path)
}

// ForkedReplica is the store of a history that lost a fork.
type ForkedReplica struct {
	ListPath string
	// JobIDs were saved or committed in that history. It is nil if ListPath cannot be read.
	JobIDs []string
}

// listForkedReplicas returns those whose list the operator has not deleted.
func (n *Node) listForkedReplicas() (replicas []ForkedReplica) {
	names, _ := fs.Glob(os.DirFS(n.directory.path), forkedPrefix+"*/"+lostJobsName) // fails only on a bad pattern
	for _, name := range names {
		replica := ForkedReplica{ListPath: n.directory.getPath(name)}
		if content, err := os.ReadFile(replica.ListPath); err == nil {
			_ = json.Unmarshal(content, &replica.JobIDs) // The path alone still reports the fork.
		}
		replicas = append(replicas, replica)
	}
	return replicas
}
