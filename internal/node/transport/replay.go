package transport

const (
	replayWordCount = 32
	// replayWindowSize is how far a sequence number may lie behind the highest one.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayWindow is a ring of bitmap words that records recent sequence numbers.
type replayWindow struct {
	highest uint64
	words   [replayWordCount]uint64
}

// contains reports whether sequence is within the window and was accepted.
func (w *replayWindow) contains(sequence uint64) bool {
	return sequence <= w.highest && w.highest-sequence <= replayWindowSize && w.words[sequence/64%replayWordCount]>>(sequence%64)&1 != 0
}

// accept records sequence, and reports whether it is certain to be new.
func (w *replayWindow) accept(sequence uint64) bool {
	if sequence > w.highest {
		current := w.highest / 64
		for step := range min(sequence/64-current, replayWordCount) {
			w.words[(current+1+step)%replayWordCount] = 0
		}
		w.highest = sequence
	} else if w.highest-sequence > replayWindowSize {
		return false
	}
	word, bit := &w.words[sequence/64%replayWordCount], uint64(1)<<(sequence%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}
