package blob

import "math/bits"

const (
	// chunkSize is the number of stream bytes in one datagram, which a relay can carry too.
	chunkSize = 1136
	// chunkSetWordCount is the number of 64-bit words that the chunks of the largest blob need.
	chunkSetWordCount = (MaxSize/chunkSize + 64) / 64
)

// countChunks returns the number of chunks of a stream of size bytes.
func countChunks(size uint32) int { return int((size + chunkSize - 1) / chunkSize) }

// chunkSet is a set of chunk indexes.
type chunkSet [chunkSetWordCount]uint64

func (s *chunkSet) has(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

func (s *chunkSet) add(index int) { s[index/64] |= 1 << (index % 64) }

func (s *chunkSet) remove(index int) { s[index/64] &^= 1 << (index % 64) }

func (s *chunkSet) addAll(other *chunkSet) {
	for i, word := range other {
		s[i] |= word
	}
}

// findFirstNotIn returns the lowest index that is in s but not in other.
func (s *chunkSet) findFirstNotIn(other *chunkSet) (index int, isFound bool) {
	for i, word := range s {
		if difference := word &^ other[i]; difference != 0 {
			return i*64 + bits.TrailingZeros64(difference), true
		}
	}
	return 0, false
}

// countNotIn returns the number of indexes that are in s but not in other.
func (s *chunkSet) countNotIn(other *chunkSet) (count int) {
	for i, word := range s {
		count += bits.OnesCount64(word &^ other[i])
	}
	return count
}
