package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	backgroundRetryDelay = 50 * time.Millisecond
	abortTimeout         = time.Second
)

// Errors of the package, for errors.Is.
var (
	ErrDamaged     = errors.New("store is damaged")
	ErrLocked      = errors.New("directory is in use by another process")
	ErrNewerFormat = errors.New("store was written by a newer version of Ceres")
)

// FatalError is an error after which the store must be closed. It matches
// ErrDamaged if the stored bytes are wrong or missing, and otherwise wraps the
// error of the operating system.
type FatalError struct{ cause error }

func (f *FatalError) Error() string { return f.cause.Error() }
func (f *FatalError) Unwrap() error { return f.cause }

// classifyFailure recognizes damage by pebble's corruption mark or a missing file.
func classifyFailure(err error) *FatalError {
	switch failure, isClassified := errors.AsType[*FatalError](err); {
	case isClassified:
		return failure
	case errors.Is(err, ErrDamaged):
		return &FatalError{err}
	case pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist):
		return &FatalError{fmt.Errorf("%w: %w", ErrDamaged, err)}
	}
	return &FatalError{fmt.Errorf("store failed: %w", err)}
}

// classifyOpenFailure counts every error as damage unless a system call failed,
// because pebble reports an inconsistent manifest without its corruption mark.
func classifyOpenFailure(err error) *FatalError {
	if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError && !errors.Is(err, ErrDamaged) {
		return &FatalError{fmt.Errorf("%w: %w", ErrDamaged, err)}
	}
	return classifyFailure(err)
}

func checkRead(err error) {
	if err != nil {
		panic(classifyFailure(err))
	}
}

func convertPanic(value any) error {
	if err, isError := value.(error); isError {
		return err
	}
	return fmt.Errorf("%v", value)
}

// failureLatch keeps the first failure that any goroutine reports.
type failureLatch struct {
	first           atomic.Pointer[FatalError]
	isPebbleAborted atomic.Bool
	notify          func(*FatalError)
	reported        chan struct{} // closed by the first report
}

func newFailureLatch(notify func(*FatalError)) *failureLatch {
	return &failureLatch{notify: notify, reported: make(chan struct{})}
}

func (l *failureLatch) report(err error) *FatalError {
	if failure := classifyFailure(err); l.first.CompareAndSwap(nil, failure) {
		close(l.reported)
		if l.notify != nil {
			go l.notify(failure) // The caller may hold pebble's mutexes, or the driver's.
		}
	}
	return l.first.Load()
}

// reportBackgroundError also slows pebble down, which retries a failed flush or compaction at once and forever.
func (l *failureLatch) reportBackgroundError(err error) {
	_ = l.report(err)
	time.Sleep(backgroundRetryDelay)
}

// waitForResult waits for a call into pebble that runs on another goroutine. It
// gives up soon after a failure, because the call may wait for a flush that cannot succeed.
func (l *failureLatch) waitForResult(results <-chan error) error {
	select {
	case err := <-results:
		return err
	case <-l.reported:
	}
	select {
	case err := <-results:
		return err
	case <-time.After(abortTimeout):
		l.markPebbleAborted()
		return l.get()
	}
}

func (l *failureLatch) get() *FatalError       { return l.first.Load() }
func (l *failureLatch) markPebbleAborted()     { l.isPebbleAborted.Store(true) }
func (l *failureLatch) hasAbortedPebble() bool { return l.isPebbleAborted.Load() }

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct {
	logger  *slog.Logger
	failure *failureLatch
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. On one of pebble's own goroutines the panic ends the process.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			err = cause
		}
	}
	l.failure.markPebbleAborted()
	panic(l.failure.report(err))
}
