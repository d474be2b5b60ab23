# Forwarding payloads along a chain

## Problem

Seven copies of 8 MiB from one 20 Mbit/s uplink take 26 s (calculated). The origin has to upload once, and still reach everyone when members are dead, late or slow. Figures below are from the tests in `internal/node/blob`, in virtual time.

## Choice

Each receiver subscribes to its predecessor, which forwards chunks as they arrive. A chain of 8 costs 0.4 s more than one hop. Alternatives that were reasoned about and not built:

- A tree or a swarm. A node with two children halves their rate, and a swarm cannot beat the origin's uplink, which the chain already fills.
- Requests for single chunks. The receiver could not tell a lost chunk from one that its source has not received yet. A subscription with a bitmap leaves that to the sender, which knows.
- Compressing each chunk. A 1,152-byte window finds little. One deterministic zstd stream can be forwarded and resumed like plain bytes.
- Renaming the received file into the store. Windows cannot rename it while it is open for forwarding, and closing it would add one sync per hop. The receiver copies it, which also gives plain and compressed streams one code path.

## Rerouting

When one member dies, every receiver behind it stalls at the same moment. If all of them changed source, all would reach the origin. So a source reports that it is still looking, and its successor waits. With three of six members dead, the origin sent 1.12 times the blob, the same as without faults.

Slow links were harder, because a receiver cannot tell a slow link from a slow origin without trying. With the origin at 2 Mbit/s and 4 MiB for a chain of 6:

| Rule for trying another source | Origin's upload (1.12 is one copy) |
| --- | --- |
| Any idle source that has data; keep it if twice as fast as the last 0.5 s (862c7f2) | Usually 1.21; 1.41 and 1.85 in 2 of 48 runs |
| The same, compared with the best slow period | 1.23 in most runs, but 1.4 to 2.9 in 80 of 320 |
| Only sources that are complete or fast themselves (kept) | 1.33 to 1.35 in 200 runs |

The second row was a wrong guess: the comparison was not the main fault. A trace showed trials among equally slow forwarders forming cycles, whose repair sent members to the origin for good.

A member with a 1 Mbit/s uplink also receives slowly, because its acknowledgements queue, so its successor first waited for that member's own useless trial: about 6 s. A source that is well ahead of its receiver no longer asks it to wait: 3.1 to 5.3 s.

## Upload slots

Four uploads to one slow receiver occupied all slots and left the uplink idle. A receiver now gets two at most. An upload that waits for its own download holds no slot; otherwise two devices that forward to each other could deadlock.

## Transfer times of the chain

Real encrypted UDP on loopback, all devices in one process, files on tmpfs, on 5 cores of a shared 32-core AMD EPYC virtual machine. Ranges cover three runs. Times are for 8 MiB of random bytes, from the fetch call until the last receiver has synced. Field links are `delay=25ms,jitter=5ms,loss=1%,rate=20mbit`; the datagrams alone take 3.7 s there.

```sh
TMPDIR=/dev/shm go test -run '^$' -bench Chain/field -benchtime 5x ./internal/node/blob
TMPDIR=/dev/shm go test -run '^$' -bench Chain/loopback -benchtime 30x -count 3 ./internal/node/blob
TMPDIR=/dev/shm go test -run '^$' -bench QueuedBlobs -benchtime 1x ./internal/node/blob
```

| Case | Mean | Worst | Notes |
| --- | --- | --- | --- |
| Field links, 1 receiver | 4.00–4.05 s | 4.15 s | |
| Field links, chain of 8 | 4.41–4.49 s | 4.61 s | The origin sends 1.07 times the blob. Its control messages take 33 ms one way (p99); the emulator sends them first. |
| Unshaped, 1 receiver | 75–82 ms | 112 ms | About 50 ms is the kernel sending 7,282 datagrams. |
| Unshaped, chain of 8 | 203–207 ms | 257 ms | |
| Unshaped, 200 blobs queued at once | 163–178 MB/s | | The Go runtime holds up to 37 MiB for sender and receiver together. |
