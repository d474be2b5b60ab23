package store

import "slices"

const (
	// entryOverhead approximates the memory of one buffered entry beyond its bytes.
	entryOverhead = 80
	// maxInsertedKeys is the most new keys that are inserted one by one instead of sorting all keys.
	maxInsertedKeys = 32
	// maxRetainedKeys bounds the map that an empty buffer keeps for reuse.
	maxRetainedKeys = 1024
)

// writeBuffer holds the writes and the Sync callbacks of one commit.
type writeBuffer struct {
	values map[string][]byte // nil for a deleted key
	// keys lists the keys of values. Only Scan needs their order, so it sorts them on demand.
	keys        []string
	sortedCount int
	size        int
	callbacks   []func()
}

func newWriteBuffer() *writeBuffer { return &writeBuffer{values: map[string][]byte{}} }

func (b *writeBuffer) put(key, value []byte) {
	name, keyCount := string(key), len(b.values)
	b.values[name] = value
	if len(b.values) > keyCount {
		b.keys = append(b.keys, name)
	}
	b.size += len(key) + len(value) + entryOverhead
}

// listKeys returns the keys in [start, end) in ascending order.
func (b *writeBuffer) listKeys(start, end []byte) []string {
	if len(b.keys)-b.sortedCount > maxInsertedKeys {
		slices.Sort(b.keys)
		b.sortedCount = len(b.keys)
	}
	for ; b.sortedCount < len(b.keys); b.sortedCount++ {
		key := b.keys[b.sortedCount]
		index, _ := slices.BinarySearch(b.keys[:b.sortedCount], key)
		copy(b.keys[index+1:], b.keys[index:b.sortedCount])
		b.keys[index] = key
	}
	startIndex, _ := slices.BinarySearch(b.keys, string(start))
	endIndex, _ := slices.BinarySearch(b.keys, string(end))
	return b.keys[startIndex:endIndex]
}

func (b *writeBuffer) reset() {
	if len(b.keys) > maxRetainedKeys {
		*b = *newWriteBuffer()
		return
	}
	clear(b.values)
	clear(b.keys)
	*b = writeBuffer{values: b.values, keys: b.keys[:0]}
}

// bufferCursor merges sorted key ranges of two buffers. The newer one wins.
type bufferCursor struct {
	newer, older         *writeBuffer
	newerKeys, olderKeys []string
}

func (c *bufferCursor) next() (key string, value []byte, isValid bool) {
	switch {
	case len(c.newerKeys) > 0 && (len(c.olderKeys) == 0 || c.newerKeys[0] <= c.olderKeys[0]):
		key, c.newerKeys = c.newerKeys[0], c.newerKeys[1:]
		if len(c.olderKeys) > 0 && c.olderKeys[0] == key {
			c.olderKeys = c.olderKeys[1:]
		}
		return key, c.newer.values[key], true
	case len(c.olderKeys) > 0:
		key, c.olderKeys = c.olderKeys[0], c.olderKeys[1:]
		return key, c.older.values[key], true
	}
	return "", nil, false
}
