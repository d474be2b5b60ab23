package datadir

import (
	"math"
	"os"
	"testing"
)

func TestInodeGenerationRecognizesACopy(t *testing.T) {
	t.Parallel()
	directory := &Directory{Path: t.TempDir()}
	requireNoError(t, os.Mkdir(directory.GetPath(ReplicaName), 0o700))
	recorded, err := directory.CreateStamp()
	requireNoError(t, err)
	path := directory.getStampPath(recorded.Name)
	// The record of a system without birth times.
	recorded.FileIdentity, recorded.InodeGeneration = 0, readInodeGeneration(path)
	if recorded.InodeGeneration == 0 {
		t.Skip("the file system has no inode generations")
	}
	for _, expected := range []bool{false, true} {
		isRestored, err := directory.IsRestored(recorded, math.MaxUint64)
		if err != nil || isRestored != expected {
			t.Errorf("isRestored is %t with error %v; expected %t", isRestored, err, expected)
		}
		requireNoError(t, os.Remove(path))
		requireNoError(t, os.WriteFile(path, nil, 0o600))
	}
}
