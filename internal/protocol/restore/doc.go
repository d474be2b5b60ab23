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
// # Overflow copies
//
// Outputs that members have no space for go to other devices (C9). An audit (audit.go) asks the group, the
// former holders and then the next devices in the shard's ranking until it has counted enough copies, and
// has those with space add one (overflow.go). Four kinds of device audit a shard: a holder
// of a full group's shard for the outputs that it has (C11); a member for the outputs
// that it lacks, once one has not fitted; the holder of overflow copies for these; and a departing device
// for all that it has. An audit is repeated when the group changes or a holder leaves the view, and every
// 10 minutes. Copies count only within the site limit of the group (copy_count.go). A device whose disputed
// record lacks its output audits that too (search.go), and proposes the record once it has found a copy.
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
//   - An overflow copy is reported only once it is synced, and deleted only after a majority of the group has read the output,
//     or has another output for the job and this device's host has saved the copy (superseded.go).
//   - It changes no record, and no vote waits for it.
package restore
