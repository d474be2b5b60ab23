package shared

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// A log is the jobs PREFIX1, PREFIX2, ... The value of an entry is its job's arguments, which are fixed once the job is saved.
type entry struct {
	index  int // 0 for the empty log
	values []string
	origin model.Origin
	// conflict is not stored. A versionCursor sets it if the entry may be older than the version before it.
	conflict string
}

// maxSkippedCount is how many consecutive entries a recovery may have lost without hiding the later ones.
const maxSkippedCount = 1

// readEntry returns the zero entry if the job was never saved.
func (s *Service) readEntry(ctx context.Context, prefix string, index int) (entry, error) {
	if index == 0 {
		return entry{}, nil
	}
	answer, err := checkAnswer(s.device.Get(ctx, prefix+strconv.Itoa(index), 0))
	if err != nil || answer.State == model.StateNotFound {
		return entry{}, err
	}
	return entry{index: index, values: answer.Spec.Parameters.Decode().Arguments, origin: answer.Origin}, nil
}

// findLastEntry is linearizable. It needs one round of reads if the log has not grown since the last call.
func (s *Service) findLastEntry(ctx context.Context, prefix string) (entry, error) {
	for start, offsets := s.getKnownLength(prefix), []int{0, 1, 1 + maxSkippedCount}; ; {
		entries, errs := make([]entry, len(offsets)), make([]error, len(offsets))
		var reads sync.WaitGroup
		for index, offset := range offsets {
			reads.Go(func() { entries[index], errs[index] = s.readEntry(ctx, prefix, start+offset) })
		}
		reads.Wait()
		last, err := slices.MaxFunc(entries, func(a, b entry) int { return a.index - b.index }), cmp.Or(errs[:3]...)
		switch {
		case last.index > start:
			offsets = []int{0, 1, 1 + maxSkippedCount, 4, 16, 64, 256}
		case err != nil:
			return entry{}, err
		case last.index == start:
			s.setKnownLength(prefix, start)
			return last, nil
		}
		start = last.index // 0 if a recovery has removed the known entry
	}
}

// readEntries returns the entries after startIndex, up to and including endIndex.
func (s *Service) readEntries(ctx context.Context, prefix string, startIndex, endIndex int) ([]entry, error) {
	return mapConcurrently(max(endIndex-startIndex, 0), func(offset int) (entry, error) { return s.readEntry(ctx, prefix, startIndex+offset+1) })
}

// visitEntries calls visit for each entry after startIndex, in order, until one is missing.
func (s *Service) visitEntries(ctx context.Context, prefix string, startIndex int, visit func(entry)) error {
	for readCount := 1; ; readCount = min(2*readCount, maxConcurrentNames) {
		entries, err := s.readEntries(ctx, prefix, startIndex, startIndex+readCount)
		if err != nil {
			return err
		}
		for _, next := range entries {
			if next.index == 0 {
				return nil
			}
			visit(next)
		}
		startIndex += readCount
	}
}

// writeEntry writes values unless index is taken, and returns the entry at index.
func (s *Service) writeEntry(ctx context.Context, prefix string, index int, fileName string, values ...string) (entry, error) {
	submission := node.Submission{ID: prefix + strconv.Itoa(index), Parameters: model.ParameterValues{Arguments: values}, FileName: fileName, Wait: entryTimeout}
	answer, err := s.submitCopy(ctx, submission, nil)
	return entry{index: index, values: answer.Spec.Parameters.Decode().Arguments, origin: answer.Origin}, err
}

// getValue returns "" for a field that the entry lacks.
func (e *entry) getValue(field int) string {
	if field >= len(e.values) {
		return ""
	}
	return e.values[field]
}

func (e *entry) joinValues() string { return strings.Join(e.values, "") }

func (s *Service) getKnownLength(prefix string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.knownLengths[prefix]
}

func (s *Service) setKnownLength(prefix string, length int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.knownLengths[prefix] = length
	if length == 0 {
		delete(s.knownLengths, prefix)
	}
}
