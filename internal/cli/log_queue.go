package cli

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for a blocked log, about 5,000 of them. Later lines are dropped.
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout bounds how long a blocked log delays the exit of a node.
	logFlushTimeout = time.Second
)

// logQueue is a writer of log lines that never blocks. The event loop logs, so a terminal that is paused,
// or a pipe that nobody reads, would otherwise stop the node.
type logQueue struct {
	output io.Writer
	// dropLogger writes to output directly. Only writeLines uses it.
	dropLogger *slog.Logger
	isClosed   chan struct{}

	mutex        sync.Mutex
	changed      sync.Cond
	lines        []byte
	droppedCount int
	isClosing    bool
}

// startLogQueue returns a queue for output. newLogger gives the format of the line that reports dropped lines.
func startLogQueue(output io.Writer, newLogger func(io.Writer) *slog.Logger) *logQueue {
	q := &logQueue{output: output, dropLogger: newLogger(output), isClosed: make(chan struct{})}
	q.changed.L = &q.mutex
	go q.writeLines()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.droppedCount > 0 || len(q.lines)+len(line) > maxQueuedLogBytes {
		q.droppedCount++
	} else {
		q.lines = append(q.lines, line...)
	}
	q.changed.Signal()
	return len(line), nil
}

func (q *logQueue) writeLines() {
	defer close(q.isClosed)
	for isClosing := false; !isClosing; {
		q.mutex.Lock()
		for len(q.lines) == 0 && q.droppedCount == 0 && !q.isClosing {
			q.changed.Wait()
		}
		lines, droppedCount := q.lines, q.droppedCount
		q.lines, q.droppedCount, isClosing = nil, 0, q.isClosing
		q.mutex.Unlock()
		if len(lines) > 0 {
			_, _ = q.output.Write(lines) // A failure of the log has no other place to be reported.
		}
		if droppedCount > 0 {
			q.dropLogger.Error("dropped log lines while the log was blocked", "line_count", droppedCount)
		}
	}
}

// close waits until the queued lines are written, or for logFlushTimeout.
func (q *logQueue) close() {
	q.mutex.Lock()
	q.isClosing = true
	q.changed.Signal()
	q.mutex.Unlock()
	select {
	case <-q.isClosed:
	case <-time.After(logFlushTimeout):
	}
}
