# Copying records ahead of their blobs

## Problem

A repair page was merged only with all its blobs. That had two effects, each reproduced by a simulated test that failed on all ten seeds.

- A group that lost its majority took no job until the new members had copied every output. With 60 outputs of 512 KiB on 4 Mbit/s links, that is two minutes.
- One blob that was lost on every holder kept every new member from voting, for good.

Voting needs only the records. The blobs matter for durability, and the only step that reduces that is the drop of a former copy (C4).

## Options

| Option | Result |
| --- | --- |
| Merge every record without its blobs | Rejected by reasoning. An unconfirmed `Done` would replace a `Saved` record and its input. If the only holder of that output then died, J2 would force an outcome that nobody can store. |
| Merge without a blob after its fetch has failed | Rejected: a failure does not tell a lost blob from a dead source, which is the case above. |
| Committed records at once; uncommitted ones wait, unless the source says that it lacks the blob | Chosen (C6) |
| A stored to-do key per missing blob | Not needed: the ledger already lists every output, and a scan at the start finds the absent files. A stale key could also make a holder believe that it lacks a blob. |
| A member withholds its approval of a drop while it lacks any blob | One lost blob would pin every former copy of the shard. The member lists what it lacks instead, and only a device that has one of those keeps its copy. |

That last test uses the file's existence, not its verified state. After a restart every file is unverified, and the only holder would have dropped it.

The mutation `C6-drop-needs-blobs` removes the list. The invariant `lost-output` caught it at seed 290, with a script that displaces a group while no output can be transferred.

## Pacing

`BenchmarkOutputRepair`: a new device copies 24 MiB from three holders on field links. Only uplinks are shaped.

| Outputs of | With their pages | One window of 1 MiB | A window per source |
| --- | --- | --- | --- |
| 64 KiB | 5.3, 5.8 s | 7.3 s | 4.8, 5.8 s |
| 1 MiB | 5.8, 5.8 s | 17.3 s | 6.3, 6.4 s |
| 6 MiB | 6.8, 6.8 s | 13.3 s | 7.3, 13.3 s |

The single window would have left outputs short of a copy for longer than before. Sources share one of eight windows by hash, which probably explains the last figure.

## A group without disk space

Full members promised, let the job run, and refused its `Accept`; the proposer retried until the client timed out. They now refuse the `Prepare`, which loses nothing because their promise could not be followed by an acceptance. A worker that sees no majority left declines the job, so the submitter learns the cause from its own proposal after at most three workers. On simulated field links every device answers within a second.

## Time to copy outputs

On field links a new device copies 24 MiB of outputs from three holders in 4.7 to 5.3 s if each has 64 KiB, 5.8 to 9.3 s at 1 MiB, and 7.3 to 12.8 s at 6 MiB (three runs of `go test -run '^$' -bench OutputRepair -benchtime 1x ./test`). The emulator does not limit downlinks; a real 20 Mbit/s one needs 11 s.
