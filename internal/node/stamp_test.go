package node

import "testing"

// A restore in place leaves a file that the backup also has, so only a newer stamp reveals it.
func TestBackupOfARunningDeviceExpires(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	d := mesh.nodes[0].driver.Load()
	readStamp := func() *stamp {
		record, err := call(t.Context(), d, func(done func(*deviceRecord)) {
			record, _ := loadDeviceRecord(d.storage)
			done(record)
		})
		requireNoError(t, err)
		return record.Stamp
	}
	backedUp := readStamp()
	requireNoError(t, d.rotateStamp())
	for recorded, expected := range map[*stamp]bool{backedUp: true, readStamp(): false} {
		isRestored, err := d.node.directory.isRestored(recorded)
		if err != nil || isRestored != expected {
			t.Errorf("isRestored(%s) is %t with error %v; expected %t", recorded.Name, isRestored, err, expected)
		}
	}
}
