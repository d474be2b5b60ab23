package identity

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func TestCommandRecordOnlyGrows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key"+CommandRecordSuffix)
	update := func(addition, expected CommandRecord) {
		t.Helper()
		if actual, err := UpdateCommandRecord(path, addition); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the record is %+v, with error %v; expected %+v", actual, err, expected)
		}
	}
	update(CommandRecord{"a", 0, 7, []string{"02"}}, CommandRecord{"a", 7, 7, []string{"02"}})
	update(CommandRecord{"a", 9, 1, []string{"01"}}, CommandRecord{"a", 9, 7, []string{"01", "02"}})
	update(CommandRecord{"b", 2, 1, []string{"03"}}, CommandRecord{"b", 2, 1, []string{"03"}}) // A new key has the same path.
}

func TestDamagedCommandRecordIsReportedAndKept(t *testing.T) {
	const content = `{"mesh_id": "a", "revoked_keys": ["01"`
	path, addition := filepath.Join(t.TempDir(), "key"+CommandRecordSuffix), CommandRecord{MeshID: "a", LatestGeneration: 3}
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	record, err := UpdateCommandRecord(path, addition)
	if kept, _ := os.ReadFile(path); err == nil || string(kept) != content || record.LatestGeneration != 3 {
		t.Errorf("the result is %+v with error %v, and the file holds %q; expected the addition, an error and no change", record, err, kept)
	}
}
