// Package node runs one device: it drives the protocol core with a real clock,
// store, transport and sandbox. All exported methods are safe for concurrent use.
//
// # The data directory
//
// docs/storage.md has the layout for operators. LOCK is the process lock. peers holds up to 16 member
// addresses and a checksum, and is rewritten from the view. paused is empty. abandoned holds the
// device's ID once it has learned that a recovery abandoned it. faulty holds its entry among the
// faulty workers, and renewal the token that keeps an attached device admitted. A file in superseded/ holds an outcome
// with its output, or the input of a job that was only saved.
//
// The versions of the stored formats, and where each is recorded:
//
//   - The store, with the encoding of its keys and values: 4. The name of the empty file
//     replica/store/FORMAT-4. A store of an earlier version is opened as it is, and gains that file.
//   - Blobs: 1. The name of the directory replica/blobs/v1.
//   - Key files, peers, outbox entries: 1; 2 for a queued sheet. Each file's header.
//   - The record beside an administrator key: JSON, without a version.
//   - Invites: 1. The prefix ceres1-.
//
// abandoned, retained and api-token are plain text and web-certificate is PEM, without a version.
//
// Keys whose first byte is below 0xfe belong to the protocol. 0xfe 'd' holds the device's instance
// number, its location, its stamp and the copy of its key. 0xff counts the commits. The file
// replica/store/COMMITS repeats that count within 0.5 s, so that an export and a starting node notice a
// truncated log. The node then counts as a known copy.
//
// Package datadir recognizes a copied or restored directory.
//
// # Damage
//
// A damaged table block, or a value that does not decode, is found when it is read or compacted. A
// damaged manifest, a missing table, or damage in a log before its tail is found at the start. The tail
// of the newest log is its last 32 KiB block, or more after large commits; damage there looks like a
// write that a power loss interrupted, and the store ends at an earlier commit.
//
// To become a new device, the node renames replica/ to damaged-TIME/, draws a new device ID for the
// same key, and rejoins through peers, --peer or discovery. It needs no invite, and the process keeps
// running; requests in flight fail and can be retried. One process does this at most four times, and
// then exits.
//
// # Disk space
//
// docs/storage.md defines the reserve. The free space is that of the file system, measured at most once
// a second, so the refusals also begin when another program fills the disk.
//
//   - Below 1.5 times the reserve: The disk is low. Repair copies no committed output. The device
//     deletes every unreferenced blob and cached program that has been unused for 2 s, drops the former
//     shards that a majority of their group has copied, and compacts the store. It limits its shards (C9).
//   - Below 1.25 times the reserve: Repair copies no further shard.
//     It still fetches up to 16 missed records of a shard that the device had, and any shard in which a
//     saved job is stalled.
//   - Below the reserve: New jobs are refused.
//   - Below 0.5 times the reserve: Jobs under way and repair store nothing more. The rest is for the
//     store's logs and compactions.
//
// A failed write of a blob makes the disk count as full until a test blob can be written.
//
// With a reserve under 32 MiB, the first two levels are up to a quarter of it higher. Reads always
// work, and so does catch-up in a shard where the device has missed nothing. Outcomes are never deleted
// to make room. With enough space, unreferenced blobs are collected 20 s after a blob was added, and
// then at doubling intervals up to an hour.
package node
