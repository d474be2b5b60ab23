// Package blob stores programs, large inputs and large outputs as content-addressed files (Store) and
// copies them between devices over unreliable datagrams (Exchange). docs/payloads.md has an overview.
//
// # Store
//
// The paths in the blob directory:
//
//   - v1/<digest>: An input or output. v1 is the format version.
//   - v1/<digest>.wasm: A program: any blob that starts with the WebAssembly magic number.
//   - tmp/: Unfinished files. Emptied at start-up.
//
// The rules of the store:
//
//   - A blob counts as present once its file and its directory are synced. Windows has no directory
//     sync, so there the rename is written through.
//   - A file from an earlier process may never have been synced. It counts as present after its first
//     read or fetch has verified and synced it.
//   - Opening a blob, locally or for a peer, first checks its digest. A corrupt file is deleted. One
//     that gives an I/O error counts as absent, but stays until a later read succeeds or a download
//     replaces it. If a record needs the blob, the device restores it.
//   - Blobs that records need are also verified 20 s after each start. Nothing else scans blobs that
//     are not read.
//   - A full disk fails the operation with disk full and leaves no file behind. A device with a full
//     disk still serves its blobs, uncompressed.
//
// # Garbage collection
//
// When a blob is deleted:
//
//   - Referenced by a record or task, pinned, or being fetched: Never.
//   - Unreferenced input or output: 30 s after its last use.
//   - Unreferenced program: Least recently used first, above 256 MiB of them, and at least 30 s after
//     its last use.
//   - Any unreferenced blob, under disk pressure: 2 s after its last use.
//
// Checking that a blob is present counts as a use, so a blob that gains a reference during a collection
// survives it.
//
// # Restoring blobs
//
// A new group member copies a shard's records, votes, and then fetches the outputs of the committed
// ones (C6). It reports itself ready once it has tried them all. A former holder keeps its copy while
// any member lacks a blob that it has. The blobs of uncommitted records arrive before the member votes,
// unless their source cannot read them, or one is an output that fails to arrive and can be computed
// again.
//
// A device asks the members before it in the group, then the one sender of the shard that the blob's
// digest selects, and then the other members and former holders. Up to 8 sources work at
// once, each on at most 16 blobs, and on a further one only while at most 1 MiB is under way. A failed
// fetch is repeated after 0.5 s, and then at growing intervals up to 10 minutes. A restart resumes the
// work. These fetches have background priority, and a device outside the group fetches no committed
// outputs.
//
// A former holder that has kept its copy offers it again whenever the group changes, and every 10 minutes.
//
// # Transfer
//
// The receiver pulls. It has an ordered list of sources and subscribes to one at a time. A device
// forwards chunks while it is still receiving them. Each group member lists its predecessors first and
// then the proposer, so the group forms a chain and the origin uploads once.
//
// With sites, a program of 64 KiB or more crosses each backhaul once: it passes along a chain of one
// device per site, and down a tree inside each.
//
// Concurrent fetches of one blob share one transfer, which ends when all are canceled. Chunks go to a
// temporary file; the complete stream is decoded, checked against the digest and synced before the
// fetch succeeds. A blob of 8 KiB or more travels zstd-compressed if that saves at least 10%. Holders
// with the same build produce the same stream, so a transfer resumes from any of them; a different
// stream restarts it. Up to 16 MiB of transfers that have timed out are kept for the next attempt.
//
// # Choosing the source
//
// A receiver polls its source every 100 ms. The reply says whether the source has the blob, is
// receiving it, is looking for a source, or none of these, and through which devices, which rules out
// cycles. If replies take over 200 ms, the interval grows, up to 3 s, and all times below with it.
//
//   - The source is silent, or is not fetching the blob: After 0.4 s, resume from the first usable
//     source in the list.
//   - The source's replies take over 200 ms: Move at once to a source that has or is receiving the blob,
//     and answers a third and 150 ms sooner. That delay counts against the former source for 10 s.
//   - The source is itself looking for a source: Wait up to 1.5 s, so that only the device directly
//     behind a failure changes its source.
//   - Less than 4 Mbit/s arrives for 1 s: Try a complete or fast source that serves at most one
//     receiver. Return after 1 s unless it reaches 4 Mbit/s or twice the earlier rate. Stop after two
//     failed trials. If the source has the data, delivers under 2 Mbit/s and needs over 10 s more,
//     try every holder, however busy, and again after at most 5 s.
//   - A background download has waited 1 s for a slot: Move to a complete source with under half as
//     many subscriptions.
//   - The source reports for 2 s that its chunks go unacknowledged, or has been opening the file for 10
//     s: Count it as absent for 20 s: small datagrams may pass where chunks do not. Until a chunk
//     arrives, tell successors to look elsewhere. For those 20 s the other downloads try that source
//     last, until it delivers a chunk, and send their successors elsewhere, until any source does.
//   - The digest does not match: Start again from the next source. Fail at the third mismatch.
//   - No source has or is receiving the blob: Fail with blob unavailable after 3 s.
//   - The source keeps the request in its queue: Fail with blob unavailable after 2 minutes.
//
// # Priorities
//
// Copies of committed outputs and other restored blobs are background transfers. All others are
// foreground transfers: a write, a run, a catch-up or a client waits for them. While a sender has a
// foreground upload of a size class, background uploads get at most a quarter of that class's slots.
// A background fetch has a rank, which is lower for a rarer blob. Its upload overtakes those that have
// not begun and have a higher rank, or the same rank and a blob that another device has requested
// before. So an uplink carries each blob once before it repeats one. An upload is overtaken for at most 60 s.
// Queued foreground downloads start first. A download moves to the foreground when a foreground fetch
// shares it or a foreground receiver subscribes to it.
//
// # Congestion control
//
// The sender controls its window by one-way delay. All uploads of a device together keep about 16
// chunks in the bottleneck's queue (8 ms at 20 Mbit/s), and fewer on slow links. Chunks are paced. Loss
// up to 15% is retransmitted without slowing down; more shrinks the window. Uploads that share a
// bottleneck pause briefly, so that a new one can measure the empty path.
//
// Large background uploads also share one window, which they take in the order of the queue. If the uplink
// is the bottleneck, they therefore finish one after another, and a holder's loss wastes under two.
// Beside a large foreground upload they get half of that window.
//
// Small blobs end before that control converges. Those to one receiver share a window, which shrinks
// while the round trip is 250 ms above its minimum, and an estimate of the round trip. For foreground
// ones, that window and the pace allow at least 4 chunks per round trip.
//
// Like any delay-based controller, it gives way to loss-based traffic such as a TCP download that fills
// the same queue. journal/bulk-congestion-control.md compares the alternatives.
//
// # Limits per device
//
//   - Large blobs (above 256 KiB) being sent: 4, at most 2 to one receiver; others wait in order,
//     subject to priority.
//   - Small blobs being sent: 64, with 128 chunks in flight in all.
//   - Subscriptions served: 1,024.
//   - Downloads: 64 large and 64 small; others wait in order of priority and arrival.
//   - Blobs that fetch calls wait for: 16,384; more are refused at once.
//   - Sources of one download: 24.
//   - Window: 1,024 chunks.
//   - Unprocessed datagrams: 2 MiB.
//
// A download needs disk space for its stream and, at the end, for the blob as well. Temporary files do
// not count toward the store's size.
//
// # Wire format
//
// Each message is one datagram on the transport's blob channel. Integers are little-endian. A message
// starts with one byte, version (1) in the high nibble and kind in the low one, and a 4-byte
// subscription ID. A stream is 8 bytes: its size, and its CRC-32 if it is compressed. A stream shorter
// than its blob is compressed.
//
//   - 0 request: flags (1: subscribe, poll, has sample, background, 4 bits of rank), digest (32), size (4),
//     stream (8), echoed send time (4), lowest one-way delay (4), count of leading full bitmap words
//     (1), further words of received chunks (8 each)
//   - 1 status: state (1; the top bit means stalled), upload count (1), receive rate class (1),
//     upstream device ID prefixes (4 each)
//   - 2 chunk, 3 chunk to acknowledge at once: stream (8), send time in µs (4), index (2), data (1,136,
//     or the remainder)
//   - 4 cancel
//
// A request holds the receiver's whole state. It starts, resumes and acknowledges a transfer, and a
// sender that has lost its state recovers from the next one.
package blob
