package node

import (
	"io/fs"
	"os"
	"path/filepath"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// StorePath is the path of the record store within a data directory.
const StorePath = datadir.StoreName

// OutboxPath is the path of the outbox within a data directory.
const OutboxPath = datadir.OutboxName

// ReplicaPaths locates a store and its blobs.
type ReplicaPaths struct {
	Store, Blobs string
	// IsSetAside means that the store lost a fork or failed a check.
	IsSetAside bool
	// IsAttached means that there is no store, because the device is attached.
	IsAttached bool
	// AbandonedID is the device ID, if any, under which the directory has learned that a recovery abandoned it.
	AbandonedID string
	// IsKnownCopy means that a node has found the store restored, relocated or truncated, and no view has admitted it since.
	IsKnownCopy bool
	// HasForkReport means that the latest node on the directory has met a peer of another history, and no resize has resolved that fork.
	HasForkReport bool
}

// ListReplicas returns the current replica of a data directory, which may not exist, and then those that were set aside.
func ListReplicas(path string) []ReplicaPaths {
	directory := datadir.Directory{Path: path}
	replicas := []ReplicaPaths{{Store: directory.GetPath(datadir.StoreName), Blobs: directory.GetPath(datadir.BlobsName)}}
	replicas[0].IsKnownCopy = directory.HasEntry(datadir.KnownCopyName) || directory.HasEntry(datadir.TruncatedStoreName)
	replicas[0].HasForkReport, replicas[0].IsAttached = directory.HasEntry(forkReportName), directory.HasEntry(datadir.AttachedName)
	abandonedID, _ := os.ReadFile(directory.GetPath(abandonedName)) // Most directories have no such file.
	replicas[0].AbandonedID = string(abandonedID)
	for _, prefix := range []string{datadir.ForkedPrefix, datadir.DamagedPrefix} {
		names, _ := fs.Glob(os.DirFS(path), prefix+"*") // fails only on a bad pattern
		for _, name := range names {
			aside := directory.GetPath(name)
			replicas = append(replicas, ReplicaPaths{
				Store: filepath.Join(aside, filepath.Base(datadir.StoreName)), Blobs: filepath.Join(aside, filepath.Base(datadir.BlobsName)), IsSetAside: true,
			})
		}
	}
	return replicas
}

// ReadIdentity returns the mesh of a data directory, and the ID under which the device has written storage.
// The ID is zero for a new store.
func ReadIdentity(path string, storage machine.Storage) (mesh identity.MeshID, id model.DeviceID, err error) {
	device, err := identity.LoadDevice(filepath.Join(path, identity.DeviceFileName))
	if err != nil {
		return mesh, id, err
	}
	record, err := datadir.LoadDeviceRecord(storage)
	if record != nil {
		if recorded, err := identity.DecodeDevice(record.KeyFile); err == nil {
			device = recorded // The key file of a copy is replaced after the record.
		}
		id = model.DeriveDeviceID(device.Key, record.Instance)
	}
	return device.Authority.MeshID(), id, err
}

// ListSupersededOutcomes describes the outcomes in a data directory that the mesh has replaced.
func ListSupersededOutcomes(path string) SupersededOutcomes {
	return listSupersededOutcomes(&datadir.Directory{Path: path})
}

// CatchReadFailure calls read, and returns the error with which a store or a ledger has panicked.
func CatchReadFailure(read func() error) (err error) {
	defer recoverFailure(&err)
	return read()
}
