package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Writes that nobody syncs are committed after maxUnsyncedAge, or once they
	// exceed maxUnsyncedSize. Usually another step's Sync takes them along earlier.
	maxUnsyncedAge  = 2 * time.Second
	maxUnsyncedSize = 512 << 10
	// maxPendingSize bounds the writes that wait behind a commit in flight.
	// Beyond it FinishStep blocks until the disk has caught up.
	maxPendingSize = 16 << 20
)

// Sync arranges for done to be called, by a later FinishCommit, once all earlier writes are durable.
func (s *Store) Sync(done func()) { s.pending.callbacks = append(s.pending.callbacks, done) }

// FinishStep marks a point between steps, and starts a commit if one is due.
// It is to be called again by the deadline, on the clock of now.
func (s *Store) FinishStep(now time.Duration) (deadline time.Duration, hasDeadline bool) {
	s.startFilterIfBusy(now)
	if s.pending.size > 0 && s.commitDeadline == 0 {
		s.commitDeadline = now + maxUnsyncedAge
	}
	switch {
	case s.isCommitting:
		if s.pending.size > maxPendingSize {
			if err := s.failure.waitForResult(s.commitResults); err != nil {
				s.isCommitting = false
				panic(err)
			}
			s.commitResults <- nil // FinishCommit still needs the result.
		}
		return 0, false
	case len(s.pending.callbacks) > 0, s.pending.size > maxUnsyncedSize, s.pending.size > 0 && now >= s.commitDeadline:
		s.swapBuffers()
		s.isCommitting = true
		s.commitRequests <- struct{}{}
		return 0, false
	}
	return s.commitDeadline, s.pending.size > 0
}

// FinishCommit runs the Sync callbacks of the commit that Options.OnCommit
// announced. It panics with a *FatalError if that commit failed.
func (s *Store) FinishCommit() {
	callbacks, err := s.waitForCommit()
	if err != nil {
		panic(err)
	}
	for _, callback := range callbacks {
		callback()
	}
}

// Flush makes all writes durable before it returns. It is for use before the
// first FinishStep or after the last: outstanding Sync callbacks never run.
func (s *Store) Flush() error {
	if _, err := s.waitForCommit(); err != nil {
		return err
	}
	if failure := s.failure.get(); failure != nil {
		return failure
	}
	s.swapBuffers()
	s.isCommitting = true
	go func() { s.commitResults <- s.commitBuffer() }()
	_, err := s.waitForCommit()
	return err
}

func (s *Store) swapBuffers() {
	s.pending, s.committing = s.committing, s.pending
	s.commitDeadline = 0
}

// releaseBuffer lets reads of the committed keys go to pebble.
func (s *Store) releaseBuffer() {
	if s.committing.size > 0 {
		s.closeReader()
		s.syncCount++
	}
	s.committing.reset()
}

func (s *Store) waitForCommit() (callbacks []func(), err error) {
	if !s.isCommitting {
		return nil, nil
	}
	s.isCommitting = false
	if err := s.failure.waitForResult(s.commitResults); err != nil {
		return nil, err
	}
	callbacks = s.committing.callbacks
	s.releaseBuffer()
	return callbacks, nil
}

func (s *Store) runCommits() {
	for range s.commitRequests {
		startTime := time.Now()
		err := s.commitBuffer()
		s.syncTime.Add(int64(time.Since(startTime)))
		s.commitResults <- err
		s.options.OnCommit()
	}
}

// commitBuffer writes s.committing as one synced batch. All earlier commits
// were synced too, so an empty buffer needs no system call.
func (s *Store) commitBuffer() (err error) {
	if failure := s.failure.get(); failure != nil {
		return failure
	}
	if s.committing.size == 0 {
		return nil
	}
	if s.options.DelaySync != nil {
		s.options.DelaySync()
	}
	defer func() {
		// Pebble reports a failed write or sync by a panic or through Logger.Fatalf.
		if value := recover(); value != nil {
			s.failure.markPebbleAborted()
			err = s.failure.report(convertPanic(value))
		}
	}()
	// Set, Delete and Merge can fail on an indexed batch only.
	batch := s.db.NewBatch()
	// Sorted, because the memtable resumes its search at the previous key.
	// The buffer's own order belongs to Scan, which runs concurrently.
	for _, ref := range s.committing.extendOrder(nil) {
		if write := s.committing.writes[ref.index]; write.value == nil {
			_ = batch.Delete([]byte(write.key), nil)
			s.countDeletion([]byte(write.key))
		} else {
			_ = batch.Set([]byte(write.key), write.value, nil)
		}
	}
	s.commitCount++
	_ = batch.Merge(historyKey, history{count: 1, last: s.commitCount}.encode(), nil)
	if err := batch.Commit(pebble.Sync); err != nil {
		return s.failure.report(err)
	}
	s.watermark.advance(s.commitCount)
	if s.options.AfterSync != nil {
		s.options.AfterSync(s.commitCount)
	}
	_ = batch.Close() // only returns it to a pool
	return nil
}
