package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"
)

const (
	// entryOverhead approximates the memory of one buffered entry beyond its bytes.
	entryOverhead = 80
	// maxInsertedKeys is the most new keys that are inserted one by one instead of sorting all keys.
	maxInsertedKeys = 32
	// maxRetainedKeys bounds the map that an empty buffer keeps for reuse.
	maxRetainedKeys = 4096
)

// bufferedWrite is the latest write of one key.
type bufferedWrite struct {
	key   string
	value []byte // nil for a deleted key
}

// writeBuffer holds the writes and the Sync callbacks of one commit.
type writeBuffer struct {
	writes  []bufferedWrite
	indexes map[string]int // of writes, by key
	// order lists the first len(order) writes by key. Only Scan needs it, and extends it on demand.
	order     []writeRef
	size      int
	callbacks []func()
}

// writeRef is the index of a write, with the first bytes of its key, which decide most comparisons.
type writeRef struct {
	keyPrefix uint64
	index     int
}

func newWriteBuffer() *writeBuffer { return &writeBuffer{indexes: map[string]int{}} }

// put copies key and value into one allocation, which is never modified.
func (b *writeBuffer) put(key, value []byte) {
	data := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	write := bufferedWrite{key: unsafe.String(unsafe.SliceData(data), len(key))}
	if value != nil {
		write.value = data[len(key):]
	}
	if index, isFound := b.indexes[write.key]; isFound {
		b.writes[index] = write
	} else {
		b.indexes[write.key] = len(b.writes)
		b.writes = append(b.writes, write)
	}
	b.size += len(data) + entryOverhead
}

func (b *writeBuffer) get(key []byte) (value []byte, isFound bool) {
	if index, isFound := b.indexes[string(key)]; isFound {
		return b.writes[index].value, true
	}
	return nil, false
}

func (b *writeBuffer) makeRef(index int) writeRef {
	var prefix [8]byte
	copy(prefix[:], b.writes[index].key)
	return writeRef{binary.BigEndian.Uint64(prefix[:]), index}
}

func (b *writeBuffer) compareRefs(left, right writeRef) int {
	if left.keyPrefix != right.keyPrefix {
		return cmp.Compare(left.keyPrefix, right.keyPrefix)
	}
	return strings.Compare(b.writes[left.index].key, b.writes[right.index].key)
}

// extendOrder adds the later writes to order, which lists the first len(order) writes by key.
func (b *writeBuffer) extendOrder(order []writeRef) []writeRef {
	shouldSort := len(b.writes)-len(order) > maxInsertedKeys
	order = slices.Grow(order, len(b.writes)-len(order))
	for len(order) < len(b.writes) {
		ref, position := b.makeRef(len(order)), len(order)
		if !shouldSort {
			position, _ = slices.BinarySearchFunc(order, ref, b.compareRefs)
		}
		order = slices.Insert(order, position, ref)
	}
	if shouldSort {
		slices.SortFunc(order, b.compareRefs)
	}
	return order
}

// listWrites returns the writes of the keys in [start, end) in ascending order.
func (b *writeBuffer) listWrites(start, end []byte) []writeRef {
	b.order = b.extendOrder(b.order)
	compareKey := func(ref writeRef, key string) int { return strings.Compare(b.writes[ref.index].key, key) }
	startIndex, _ := slices.BinarySearchFunc(b.order, string(start), compareKey)
	endIndex, _ := slices.BinarySearchFunc(b.order, string(end), compareKey)
	return b.order[startIndex:endIndex]
}

func (b *writeBuffer) reset() {
	if len(b.writes) > maxRetainedKeys {
		*b = *newWriteBuffer()
		return
	}
	clear(b.indexes)
	clear(b.writes)
	*b = writeBuffer{writes: b.writes[:0], indexes: b.indexes, order: b.order[:0]}
}

// bufferCursor merges sorted key ranges of two buffers. The newer one wins.
type bufferCursor struct {
	newer, older         *writeBuffer
	newerRefs, olderRefs []writeRef
}

func (c *bufferCursor) next() (key string, value []byte, isValid bool) {
	var newer, older *bufferedWrite
	if len(c.newerRefs) > 0 {
		newer = &c.newer.writes[c.newerRefs[0].index]
	}
	if len(c.olderRefs) > 0 {
		older = &c.older.writes[c.olderRefs[0].index]
	}
	switch {
	case newer != nil && (older == nil || newer.key <= older.key):
		c.newerRefs = c.newerRefs[1:]
		if older != nil && older.key == newer.key {
			c.olderRefs = c.olderRefs[1:]
		}
		return newer.key, newer.value, true
	case older != nil:
		c.olderRefs = c.olderRefs[1:]
		return older.key, older.value, true
	}
	return "", nil, false
}
