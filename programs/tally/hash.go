package main

import (
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
)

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

// hashCache remembers recent hashes, so that a cell that repeats is examined once.
type hashCache [512]uint64

func (c *hashCache) hasHash(hash uint64) bool { return c[hash%uint64(len(c))] == hash }
func (c *hashCache) addHash(hash uint64)      { c[hash%uint64(len(c))] = hash }

// nameHashCache remembers recent names, because supply.FoldName is slow and allocates.
type nameHashCache [512]struct{ spellingHash, foldedHash uint64 }

// hashName returns a hash of supply.FoldName(name).
func (c *nameHashCache) hashName(name string) uint64 {
	spellingHash := extendHash(0, name)
	entry := &c[spellingHash%uint64(len(c))]
	if entry.spellingHash != spellingHash {
		entry.spellingHash, entry.foldedHash = spellingHash, extendHash(0, supply.FoldName(name))
	}
	return entry.foldedHash
}
