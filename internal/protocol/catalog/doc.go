// Package catalog reads and writes the application's small table that each view carries (N1 to N3). model/catalog.go
// has the table and its merge. The values are opaque.
//
// # Normal path
//
//	Catalog.Update -> CatalogRequest -> the leader's queue -> ComposeChange -> the next view
//	               -> OnViewInstalled -> barrier -> done(catalog)
//
// A read is an update without items. It is one poll, or else one barrier. After a lost fork, the device's requests to join
// carry its former catalog in place of a request for admission, until a view has merged it.
//
// # States
//
// A request is sending while the installed view would accept any of its items, then waits for a barrier,
// and is then answered. It has no reply message: every device evaluates a write alike when it applies the view.
//
// # Invariants
//
//   - An answer has the catalog of a view that is no earlier than a barrier which began after the request,
//     or than a poll whose members knew of no later catalog.
//   - The barrier of a write began after this device had installed the request's writes, so most of the field has them on disk.
//   - A device that has left a history becomes a member only of a view that has seen all versions of that history's catalog.
//   - Nothing but that catalog is durable here. A new leader's queue fills from retransmissions.
//
// # Progress
//
// A queued item makes a view due as a join does: at most once a second, and up to ten times as often in a small
// mesh whose members all answer. One change takes about 8 KiB of items.
package catalog
