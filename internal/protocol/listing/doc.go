// Package listing lists the jobs of the whole mesh, by applying the read rule J7
// to every shard: replies from a majority of voters, for which
// members without space may stand in beside one voter, then a barrier in the same interval.
//
// # Normal path
//
//	Listing.ListPage -> a page opens shards (page.go) -> one ListRequest per device (link.go)
//	                 -> each member scans its ledger (source.go) -> merged segments, barrier (shard.go) -> done
//
// One member of a group, the source, sends the shard's entries, and the others send only keys and stages. If the source
// is silent, is no voter, or lacks what another member has, the segment is read again with entries from all.
//
// # States
//
// A page opens consecutive shards until it is full, and ends when all are finished. A shard
// is reading, then waiting for its barrier and for the single reads of its unconfirmed records,
// and then finished or failed. The end of its interval before the barrier restarts it.
//
// # Invariants
//
//   - A page is a range of job keys. A key never changes, so no job is in two pages.
//   - A shard without J7's proof is reported as failed, never as empty.
//   - No device keeps state between pages. A member keeps a request only between the steps of its replies.
package listing
