// Package store implements machine.Storage on pebble.
//
// Writes collect in a memory buffer. At the end of a step that needs a sync, a
// background goroutine commits the whole buffer as one synced batch, so the
// caller never performs a write system call and every step is atomic.
//
// The methods of Store are not safe for concurrent use. A read that fails
// panics with a *FatalError, which unwinds the current step.
//
// # Bounds
//
//   - A write that no acknowledgement depends on is committed after: 2 s or 512 KiB.
//   - Writes waiting behind a sync before the protocol pauses: 16 MiB.
//   - Memtables: 3, each growing from 256 KiB to 4 MiB.
//   - Block cache, filled on demand: 16 MiB, less the memtables.
//   - Bloom filter of all job keys, built in the background at 1,024 lookups in a second: 4 MiB.
package store
