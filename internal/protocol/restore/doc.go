// Package restore fetches the blobs that stored records need and this device lacks (C6).
// The records are its durable work list: a new process finds the missing blobs by scanning them.
// It also reads a shard's blobs for a device that is about to give up its copy (check.go), and reads or
// fetches one output for a device that has a resubmission of its job (output_query.go).
//
// # Order
//
// A pass has a rank: the copies of its shard's blobs that exist, or that members before this one in the group will add.
// Lower ranks go first, here and in their sources' queues. A census counts the copies while passes wait (rarity.go).
//
// # Normal path
//
//	Restorer.RestoreShardBlobs -> a pass scans the shard's records -> Host.FetchBlobsInBackground -> finishPass
//
// # States
//
// A shard is unknown, due for a pass, in a pass, or waiting to repeat one that has failed.
// A pass that finds or leaves nothing missing makes it unknown again.
//
// # Invariants
//
//   - A shard has at most one pass at a time. A request during a pass causes another one.
//   - Without disk space, or outside the group, files are only verified.
//   - It changes no record, and no vote waits for it.
package restore
