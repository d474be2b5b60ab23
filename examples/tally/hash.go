package main

// extendHash is FNV-1a without regard to ASCII letter case. hash/fnv would allocate for each cell.
func extendHash(hash uint64, text string) uint64 {
	const offsetBasis, prime = 14695981039346656037, 1099511628211
	hash = (hash ^ offsetBasis) * prime
	for index := range len(text) {
		character := text[index]
		if character >= 'A' && character <= 'Z' {
			character += 'a' - 'A'
		}
		hash = (hash ^ uint64(character)) * prime
	}
	return hash ^ hash>>32
}

func combineHashes(values ...uint64) (hash uint64) {
	for _, value := range values {
		hash = (hash ^ value) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	return hash
}

// hashCache remembers recent hashes, so that a cell that repeats is examined once.
type hashCache [512]uint64

func (c *hashCache) hasHash(hash uint64) bool { return c[hash%uint64(len(c))] == hash }
func (c *hashCache) addHash(hash uint64)      { c[hash%uint64(len(c))] = hash }
