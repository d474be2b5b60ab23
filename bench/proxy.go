package main

import (
	"bytes"
	"net"
	"time"
)

const (
	proxyReadSize = 64 << 10
	// maxDelayedSegments bounds one direction of a connection; a full queue blocks the sender.
	maxDelayedSegments = 4096
)

// serveDelayProxy forwards each connection of listener to target, and delays both directions by
// delay. It returns when listener is closed.
func serveDelayProxy(listener net.Listener, target string, delay time.Duration) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := net.Dial("tcp", target)
		if err != nil {
			inbound.Close() // The target has not started yet; the caller dials again.
			continue
		}
		go copyWithDelay(outbound, inbound, delay)
		go copyWithDelay(inbound, outbound, delay)
	}
}

// copyWithDelay adds latency without limiting throughput. It closes destination at the end of source.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data []byte
		due  time.Time
	}
	segments := make(chan segment, maxDelayedSegments)
	go func() {
		defer close(segments)
		buffer := make([]byte, proxyReadSize)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			segments <- segment{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range segments {
		time.Sleep(time.Until(next.due))
		if _, err := destination.Write(next.data); err != nil {
			source.Close()
		}
	}
}
