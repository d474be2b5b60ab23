package node

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/atomicfile"
	"cepheid.example/ceres/internal/model"
)

// lostJobsName is the file, in a replica that lost a fork, that lists the job IDs that the mesh may lack.
const lostJobsName = "job-ids.json"

// lostForkError ends a driver whose history has lost (V7).
type lostForkError struct {
	fork   model.Fork
	jobIDs []string
}

func (e *lostForkError) Error() string {
	return fmt.Sprintf("a larger mesh at %s has had another history since epoch %d", e.fork.Witness.Address, e.fork.SharedEpoch)
}

func (h host) OnHistoryLost(fork model.Fork) {
	h.cancel(&lostForkError{fork, h.core.ListJobIDsSince(fork.SharedEpoch)})
}

// replaceForkedReplica sets the closed replica aside with its list of job IDs, and rejoins as a new device.
func (n *Node) replaceForkedReplica(lost *lostForkError) error {
	list, _ := json.MarshalIndent(append([]string{}, lost.jobIDs...), "", "") // cannot fail for strings
	if err := atomicfile.Write(filepath.Join(n.directory.getPath(replicaName), lostJobsName), list); err != nil {
		return fmt.Errorf("%w; list its jobs: %w", lost, err)
	}
	path, err := n.directory.setReplicaAside(forkedPrefix)
	if err != nil {
		return fmt.Errorf("%w; %w", lost, err)
	}
	n.logger.Error("rejoining as a new device with an empty store; see `ceres status`", "cause", lost, "forked_copy", path, "job_count", len(lost.jobIDs))
	return n.startDriver(restartCause{lostFork: &lost.fork})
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
