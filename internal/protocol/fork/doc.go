// Package fork detects other histories of the mesh, and merges with them (V7).
//
// Membership owns one [Guard], and passes it every envelope, heartbeat and installed view.
//
//	guard.go   refuses the messages of another history, exchanges notices with it, and moves this device there
//	rank.go    records the fork in a view, merges the two policies, and decides which history goes on
//	merge.go   announces, in heartbeats, what the members may not answer until the loser's jobs have arrived
//	former.go  decides whether a device that moves may count for its former ID
//
// Of two histories that meet, at least one keeps its quorum. The ledger converts the store of a device that
// moves, and repair commits its jobs again (C7).
package fork
