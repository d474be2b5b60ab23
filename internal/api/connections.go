package api

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// firstRequestGrace protects a new connection from eviction while its first request arrives.
	firstRequestGrace = time.Second
	// maxEvictedConnections bounds the evicted connections whose goroutines still hold their buffers.
	maxEvictedConnections = 128
	// slotPollInterval separates the attempts to admit a connection while none can be evicted.
	slotPollInterval = 5 * time.Millisecond
)

// connectionTable bounds the open connections of all listeners, and with them the memory
// of their buffers and goroutines. At the limit, a new connection replaces an inactive one.
type connectionTable struct {
	limit int

	mutex        sync.Mutex
	entries      map[net.Conn]*connectionEntry
	evictedCount int
	// unused holds the entries that await their first request, and idle those that await a later one, oldest first.
	unused, idle list.List
}

type connectionEntry struct {
	connection net.Conn
	admittedAt time.Time
	element    *list.Element // in unused or idle, unless a request is in progress
}

func newConnectionTable(limit int) *connectionTable {
	return &connectionTable{limit: limit, entries: make(map[net.Conn]*connectionEntry)}
}

// admitConnection adds connection, unless the table is full and has no entry to evict.
// The caller closes the evicted connection, if there is one.
func (t *connectionTable) admitConnection(connection net.Conn, now time.Time) (evicted net.Conn, isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= t.limit {
		element := t.unused.Front()
		if element == nil || now.Sub(element.Value.(*connectionEntry).admittedAt) < firstRequestGrace {
			element = t.idle.Front()
		}
		if element == nil || t.evictedCount == maxEvictedConnections {
			return nil, false
		}
		entry := element.Value.(*connectionEntry)
		t.unlinkEntry(entry)
		delete(t.entries, entry.connection)
		evicted = entry.connection
		t.evictedCount++
	}
	entry := &connectionEntry{connection: connection, admittedAt: now}
	entry.element, t.entries[connection] = t.unused.PushBack(entry), entry
	return evicted, true
}

func (t *connectionTable) unlinkEntry(entry *connectionEntry) {
	if entry.element != nil {
		// Remove ignores an element of another list.
		t.unused.Remove(entry.element)
		t.idle.Remove(entry.element)
		entry.element = nil
	}
}

// recordState is the [http.Server.ConnState] hook. net/http reports StateActive
// only after the headers, so a connection with incomplete headers can be evicted.
func (t *connectionTable) recordState(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[connection]
	if entry == nil && state == http.StateClosed {
		t.evictedCount--
	}
	if entry == nil || state == http.StateNew {
		return
	}
	t.unlinkEntry(entry)
	if state == http.StateIdle {
		entry.element = t.idle.PushBack(entry)
	} else if state != http.StateActive {
		delete(t.entries, connection)
	}
}

// boundedListener returns only connections that table has admitted. Further ones wait in the listen backlog.
type boundedListener struct {
	net.Listener
	table *connectionTable
	// stopped ends the wait for a slot.
	stopped <-chan struct{}
}

func (l *boundedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for {
		evicted, isAdmitted := l.table.admitConnection(connection, time.Now())
		if evicted != nil {
			_ = evicted.Close()
		}
		if isAdmitted {
			return connection, nil
		}
		select {
		case <-l.stopped:
			_ = connection.Close()
			return nil, http.ErrServerClosed
		case <-time.After(slotPollInterval):
		}
	}
}
