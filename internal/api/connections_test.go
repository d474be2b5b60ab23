package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestConnectionTableEvictsOnlyInactiveConnections(t *testing.T) {
	table, start := newConnectionTable(4), time.Now()
	admit := func(elapsed time.Duration, expectedEvicted *clientConnection, isAdmissionExpected bool, states ...http.ConnState) *clientConnection {
		t.Helper()
		connection := new(clientConnection)
		if evicted, isAdmitted := table.admitConnection(connection, start.Add(elapsed)); evicted != expectedEvicted || isAdmitted != isAdmissionExpected {
			t.Fatalf("evicted %p and admitted=%t; expected %p and %t", evicted, isAdmitted, expectedEvicted, isAdmissionExpected)
		}
		for _, state := range states {
			table.recordState(connection, state)
		}
		return connection
	}
	unused := admit(0, nil, true, http.StateNew)
	reused := admit(0, nil, true, http.StateActive, http.StateIdle, http.StateActive)
	olderIdle := admit(0, nil, true, http.StateActive, http.StateIdle)
	newerIdle := admit(0, nil, true, http.StateActive, http.StateIdle)

	admit(0, olderIdle, true, http.StateActive)
	table.recordState(olderIdle, http.StateClosed) // must not free a second slot
	admit(0, newerIdle, true, http.StateActive)
	admit(firstRequestGrace-1, nil, false)
	admit(firstRequestGrace, unused, true, http.StateActive)
	admit(time.Hour, nil, false)
	table.recordState(reused, http.StateClosed)
	admit(time.Hour, nil, true, http.StateActive)
	admit(time.Hour, nil, false)
}

func TestSilentConnectionsDoNotLockOutClients(t *testing.T) {
	f := newFixture(t)
	connections := make([]net.Conn, f.server.limits.connections)
	for index := range connections {
		connection, err := net.Dial("tcp", f.server.GetAddress())
		requireNoError(t, err)
		defer connection.Close()
		connections[index] = connection
	}
	f.sendRequest("GET", "/v1/status", "", 200)
	// The header timeout would close every connection, and an eviction closes only the oldest.
	if _, err := connections[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("reading the oldest connection returned %v; expected EOF", err)
	}
	_, err := io.WriteString(connections[1], "GET / HTTP/1.0\r\n\r\n")
	requireNoError(t, err)
	if content, err := io.ReadAll(connections[1]); len(content) == 0 {
		t.Errorf("the second connection returned no response and error %v; expected it to stay open", err)
	}
}

func TestStoppingEndsTheWaitForAConnectionSlot(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer connection.Close()
	stopped := make(chan struct{})
	close(stopped)
	if _, err := (&boundedListener{listener, []*connectionTable{newConnectionTable(0)}, stopped}).Accept(); !errors.Is(err, http.ErrServerClosed) {
		t.Errorf("Accept returned %v; expected %v", err, http.ErrServerClosed)
	}
}

func TestConnectionTableBoundsUnfinishedEvictions(t *testing.T) {
	table, first := newConnectionTable(1), new(clientConnection)
	table.admitConnection(first, time.Now())
	for index := range maxEvictedConnections + 1 {
		_, isAdmitted := table.admitConnection(new(clientConnection), time.Now().Add(time.Duration(index+1)*time.Hour))
		if isAdmitted != (index < maxEvictedConnections) {
			t.Fatalf("admitted=%t with %d unfinished evictions", isAdmitted, index)
		}
	}
	table.recordState(first, http.StateClosed)
	if _, isAdmitted := table.admitConnection(new(clientConnection), time.Now().AddDate(1, 0, 0)); !isAdmitted {
		t.Error("no connection was admitted after an evicted one had closed")
	}
}
