package count

import "unicode"

const fnvOffsetBasis, fnvPrime = 14695981039346656037, 1099511628211

// extendHash is FNV-1a without regard to ASCII letter case. hash/fnv would allocate for each cell.
func extendHash(hash uint64, text string) uint64 {
	hash = (hash ^ fnvOffsetBasis) * fnvPrime
	for index := range len(text) {
		character := text[index]
		if character >= 'A' && character <= 'Z' {
			character += 'a' - 'A'
		}
		hash = (hash ^ uint64(character)) * fnvPrime
	}
	return hash ^ hash>>32
}

// hashIdentifier hashes the letters and the numbers of text, so that "WB-17" equals "wb 017", and "1-12" differs from "11-2".
// Unlike supply.FoldName it allocates nothing, because each row of a large sheet can have its own identifier.
func hashIdentifier(hash uint64, text string) uint64 {
	number, isInNumber := uint64(0), false
	for _, character := range text {
		if character >= '0' && character <= '9' {
			number, isInNumber = 10*number+uint64(character-'0'), true
			continue
		}
		if isInNumber {
			hash, number, isInNumber = combineHashes(hash, ^number), 0, false
		}
		if !unicode.IsPunct(character) && character != ' ' {
			hash = combineHashes(hash, uint64(unicode.ToLower(character)))
		}
	}
	if isInNumber {
		return combineHashes(hash, ^number)
	}
	return hash
}

func combineHashes(values ...uint64) (hash uint64) {
	for _, value := range values {
		hash = (hash ^ value) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	return hash
}

// hashIndex maps keys to numbers above 0, by linear probing. In WebAssembly it is several times faster than a map.
type hashIndex struct {
	entries []hashEntry
	count   int
}

type hashEntry struct {
	key    uint64
	number int32
}

// findEntry returns the entry of key, or else the free one that addEntry would use, whose number is 0.
func (x *hashIndex) findEntry(key uint64) *hashEntry {
	for index := int(key * 0x9e3779b97f4a7c15 >> 40); ; index++ {
		if entry := &x.entries[index&(len(x.entries)-1)]; entry.number == 0 || entry.key == key {
			return entry
		}
	}
}

func newHashIndex() hashIndex { return hashIndex{entries: make([]hashEntry, 128)} }

func (x *hashIndex) addEntry(key uint64, number int) {
	x.count++
	if 3*x.count > 2*len(x.entries) {
		entries := x.entries
		x.entries = make([]hashEntry, 4*len(entries))
		for _, entry := range entries {
			if entry.number != 0 {
				*x.findEntry(entry.key) = entry
			}
		}
	}
	*x.findEntry(key) = hashEntry{key, int32(number)}
}
