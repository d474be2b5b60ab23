package identity

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

// CommandRecordSuffix, after the path of an administrator key, names the file of its CommandRecord.
const CommandRecordSuffix = ".policy"

// CommandRecord sums up the commands that an administrator key has signed, in any history of its mesh. It holds no secret.
type CommandRecord struct {
	MeshID string `json:"mesh_id"`
	// LatestGeneration is the highest that a command may have used, even one that failed.
	LatestGeneration uint32 `json:"latest_generation"`
	InviteGeneration uint32 `json:"invite_generation"`
	// RevokedKeys, sorted, holds the last 16 digits of each revoked device ID.
	RevokedKeys []string `json:"revoked_keys"`
}

// Merge returns the record of the commands of both. Its MeshID is that of r.
func (r CommandRecord) Merge(other CommandRecord) CommandRecord {
	r.InviteGeneration = max(r.InviteGeneration, other.InviteGeneration)
	r.LatestGeneration = max(r.LatestGeneration, other.LatestGeneration, r.InviteGeneration)
	r.RevokedKeys = model.MergeSorted(r.RevokedKeys, other.RevokedKeys, cmp.Compare)
	return r
}

// UpdateCommandRecord merges addition into the file at path, and returns the result, also together with an error.
// It replaces the record that an earlier key at that path has left, but no file that it cannot read.
func UpdateCommandRecord(path string, addition CommandRecord) (CommandRecord, error) {
	var stored CommandRecord
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return addition, fmt.Errorf("read %s: %w", path, err)
	}
	if stored.MeshID != addition.MeshID {
		stored = CommandRecord{}
	}
	merged := addition.Merge(stored)
	encoded, _ := json.MarshalIndent(merged, "", "  ") // cannot fail for these field types
	if encoded = append(encoded, '\n'); string(encoded) != string(content) {
		return merged, atomicfile.Write(path, encoded)
	}
	return merged, nil
}
