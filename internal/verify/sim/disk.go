package sim

import (
	"slices"
	"strings"
	"unique"
	"unsafe"

	"github.com/RaduBerinde/btreemap"
)

const (
	diskTreeDegree = 16
	// minSharedValueSize is the size from which disks share equal values, as all members store the same views.
	minSharedValueSize = 512
)

// disk is an ordered key-value store that can lose its unsynced steps.
type disk struct {
	entries *btreemap.BTreeMap[string, []byte]
	size    int // of all values
	// undoLog holds the previous value of every unsynced write, oldest first.
	undoLog []undoEntry
	// stepEnds holds the length of undoLog after each unsynced step that wrote.
	stepEnds []int
}

type undoEntry struct {
	key   string
	value []byte // nil if key was absent
}

func newDisk() *disk {
	return &disk{entries: btreemap.New[string, []byte](diskTreeDegree, strings.Compare)}
}

// borrowString converts key without a copy, for a lookup that does not retain it.
func borrowString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// borrowBytes converts text without a copy, for a reader that does not modify it.
func borrowBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func (d *disk) Get(key []byte) []byte {
	_, value, _ := d.entries.Get(borrowString(key))
	return value
}

func (d *disk) Set(key, value []byte) {
	if len(value) == 0 {
		panic("Storage.Set called with an empty value")
	}
	var ownedKey string
	if len(value) >= minSharedValueSize {
		ownedKey, value = string(key), borrowBytes(unique.Make(borrowString(value)).Value())
	} else {
		entry := slices.Concat(key, value)
		ownedKey, value = borrowString(entry[:len(key)]), slices.Clip(entry[len(key):])
	}
	_, previous, _ := d.entries.ReplaceOrInsert(ownedKey, value)
	d.size += len(value) - len(previous)
	d.undoLog = append(d.undoLog, undoEntry{ownedKey, previous})
}

func (d *disk) Delete(key []byte) {
	if ownedKey, previous, isFound := d.entries.Delete(borrowString(key)); isFound {
		d.size -= len(previous)
		d.undoLog = append(d.undoLog, undoEntry{ownedKey, previous})
	}
}

func (d *disk) Scan(start, end []byte, visit func(key, value []byte) bool) {
	writeCount := len(d.undoLog)
	d.entries.AscendFunc(btreemap.GE(borrowString(start)), btreemap.LT(borrowString(end)), func(key string, value []byte) bool {
		return visit(borrowBytes(key), value)
	})
	if len(d.undoLog) != writeCount {
		panic("Storage.Scan callback wrote to the storage")
	}
}

// Sync makes a disk a machine.Storage for inspection. A core syncs through its process.
func (*disk) Sync(func()) { panic("Sync called on a disk without a process") }

// finishStep makes the writes since the last call one atomic unit.
func (d *disk) finishStep() {
	if len(d.undoLog) > d.countWrites(len(d.stepEnds)) {
		d.stepEnds = append(d.stepEnds, len(d.undoLog))
	}
}

func (d *disk) countUnsyncedSteps() int { return len(d.stepEnds) }

// countWrites returns the number of writes in the oldest stepCount unsynced steps.
func (d *disk) countWrites(stepCount int) int {
	if stepCount == 0 {
		return 0
	}
	return d.stepEnds[stepCount-1]
}

// persistSteps makes the oldest stepCount unsynced steps durable.
func (d *disk) persistSteps(stepCount int) {
	writeCount := d.countWrites(stepCount)
	d.undoLog = slices.Delete(d.undoLog, 0, writeCount)
	d.stepEnds = slices.Delete(d.stepEnds, 0, stepCount)
	for index := range d.stepEnds {
		d.stepEnds[index] -= writeCount
	}
}

// crash keeps the oldest keptStepCount unsynced steps and reverts all later writes.
func (d *disk) crash(keptStepCount int) {
	d.persistSteps(keptStepCount)
	for _, entry := range slices.Backward(d.undoLog) {
		_, current, _ := d.entries.Get(entry.key)
		d.size += len(entry.value) - len(current)
		if entry.value == nil {
			d.entries.Delete(entry.key)
		} else {
			d.entries.ReplaceOrInsert(entry.key, entry.value)
		}
	}
	d.undoLog, d.stepEnds = nil, nil
}

// clone returns a copy-on-write image in which all writes are durable.
func (d *disk) clone() *disk { return &disk{entries: d.entries.Clone(), size: d.size} }
