# Scheduling large jobs

## Problem

Saving an 8 MiB input puts it on seven devices, and takes 4.6 s of seven uplinks. The scheduler treated it like a small one: it wrote `Saved` after 50 ms, for any number of jobs at once, and the transfers ran on after the commit.

## Changes

Figures are from `go test -run '^$' -bench . ./test` on field links, on a machine with a load average of 300 to 1,500.

| Change | Effect |
| --- | --- |
| Hold the input back for a third of its upload time while the job runs. `Done` needs no input. | A 30 ms job uploads under 2% of its input on average, and commits in 0.7 to 1.5 s. Half would leave under 1 s of T9's 7 s. |
| Cancel transfers when an outcome is stored | Not measured by itself |
| A remote worker writes `Saved` while it still receives, and names the submitter in the `Accept`, so that the chain skips it | With the submitter in the group, it uploads 1.03 times the input, against 1.36 without the name. Twice was expected; the second receiver probably moves to a faster source. |
| At most 8 MiB leave a device at once, in order; inputs beyond 20 s of backlog are refused | 200 jobs at once on a device that runs none: 12 committed in 73 s, the rest refused, none timed out. With a bound of 30 s, three timed out. |
| Hash at most two uploads at once, a buffer at a time | Before, 200 concurrent HTTP uploads starved the event loop, and the device was evicted. |
| A queue of their own for large jobs in front of the sandbox | Small jobs' p99 during that burst: 2.9 s before, 1.3 and 3.1 s after, so no gain is established. |

A fixed number of upload slots in the API was rejected: a few slow phones would have held them all.

## A new program in a burst

`BenchmarkNewProgram` (30 nodes on 4 cores) took 16 to 19 s, with temporary counters of each node's messages per second.

- Each device received one copy. With a compilation cache per node, each of the 17 workers compiled once and the other nodes never.
- For the first 6 to 8 s the submitter sent less than half a copy. Its uplink carried up to 2.8 MB/s of `Accept`s, by their count about half of them `Saved` writes that nobody could accept without the program, then 4,600 `Dispatch`es in a second, then up to 14,000 `ReadRequest`s a second for clients that polled their jobs. Blobs yield to all of that.
- Up to 13 workers then queued at the submitter, which took up to 7 s.

I guessed that the last was the cause, and let a queued receiver move to any holder with a free slot. The submitter then sent 4 to 5 copies instead of 4 to 13, but the burst took 14, 17 and 27 s, so the change was dropped. The bottleneck is the order on the submitter's uplink: jobs of a program should wait until one of them is saved. That was not built.

## Outliers of the benchmarks

Of 27 jobs that copy 8 MiB to their output on 30 nodes, most were saved in 4.7 to 5.2 s, and two in 8.6 and 8.8 s. In two of six bursts of 200 such inputs, 19 and 44 submissions were refused and repeated.

## Jobs of 8 MiB on real processes

Measured with real processes, field links and a RAM disk, on 5 cores of a shared 32-core AMD EPYC virtual machine. Each row is the worst of three runs of three jobs of 8 MiB, while the same device submits 20 small jobs a second. With 7 nodes the submitter is in every group.

```sh
TMPDIR=/dev/shm go test -run '^$' -bench LargeJob -benchtime 3x ./test
TMPDIR=/dev/shm go test -run '^$' -bench PhotoBurst -benchtime 1x ./test
```

| Job | Saved, 7 and 30 nodes | Submitter's uploads | Small jobs' p99 |
| --- | --- | --- | --- |
| Runs 30 ms | 0.3 s, 0.3 s | 0 | 330 ms, 260 ms |
| Runs 2.3 s | 2.5 s, 2.6 s | 0.28 | 396 ms, 544 ms |
| The same on another worker | 4.7 s, 6.8 s | 1.01 | 515 ms, 620 ms |
| Copies its input to its output | 4.8 s, **8.6 s** | 1.01 | 196 ms, 254 ms |

The last row misses the target of 7 s in 2 of 27 jobs.

| Burst, three runs | Result |
| --- | --- |
| 200 jobs of 8 MiB at once (six runs) | All commit in 8 to 13 s, with a peak of 51 MiB. Small jobs' p99 was 1.5 to 2.8 s in four runs. Two others missed at least 1% of the small jobs. |
| The same on a device that runs no jobs | 14 commit in 80 to 81 s, and the others are refused; 53 MiB. Small jobs' p99 is 0.7 to 2.2 s. |
