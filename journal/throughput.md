# The saturated rate of a small mesh

## Problem

T2 asks for twice etcd's 13,000 to 16,000 jobs/s on 16 cores. That leaves about 0.5 ms of CPU time for a job: the driver, one execution, and five replicas. The start, a50336b, used 0.9 to 1.1 ms, with a p50 of 28 ms and a p90 of 240 ms.

All rates are from `taskset -c 0-15 ceres bench --nodes 5 --concurrency 1024 --input-size 1024` on ext4, in an otherwise idle virtual machine whose host was busy. Versions alternated, three runs each. The same commit gave 24,000 to 33,000 jobs/s within ten minutes, so only figures of one series compare.

The first wrong guess was a stall: the same code gave 3,000 to 7,000 jobs/s with idle cores. That was the load of other work on the machine. Alone, it gave 15,000.

## Result

| 10 s runs | Jobs/s | p99 ms | CPU ms per job, mesh + driver | Peak node RSS |
| --- | --- | --- | --- | --- |
| a50336b | 13,662, 14,661, 14,952 | 276 to 316 | 0.92 to 1.01 | about 118 MiB |
| 8c14134, four minutes later | 27,232, 24,922, 24,409 | 70 to 76 | 0.52 to 0.56 | 137 MiB |
| 8c14134, 30 s runs | 25,700, 23,552, 25,132 | 72 to 77 | 0.54 to 0.59 | 152 MiB |

T2 is missed. Alternating runs of `bench/` at 8c14134 gave 24,812, 27,687 and 30,572 jobs/s, against etcd's 14,356, 16,881 and 17,713: 1.64 to 1.73 times. The `etcd-queue` design was not run.

## Changes

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Batches of short jobs (separate series) | 14,644 to 15,516; 5.8 datagrams a job | 14,868 to 19,521; 3.2 datagrams | Yes |
| Sorted commits, lazy summaries, level 0 settings | 14,868 to 19,521 | 17,624 to 20,534, within the noise | Yes |
| `GOGC=400`, to size the next change | 17,624 to 20,534 | 17,391 to 21,431 | No |
| 64 MiB of heap growth while busy, a floor on the straggler wait, 1,024 steps per flush (not separated) | 23,040 to 25,040 | 25,953 to 27,632 | Yes |
| No tombstone-density compactions (8 busy cores, single runs) | 0.58 ms in the mesh, 13% of all samples compacting | 0.47 ms, 2.8% | Yes |
| A pause of 1 ms between batches, before that fix | 25,953 to 27,632; 3.1 datagrams | 25,193 to 26,864; 1.8 datagrams | |
| The same pause after it (dc304e3) | 26,898 to 33,230 | 24,541 to 26,851 | No |
| The same, 3,000 clients | 21,790 to 31,292 | 25,155 to 31,730 | |
| A pause of 3 ms | 25,953 to 27,632 | 20,495 to 21,656 | No |
| 4 threads in the driver in place of 16 | 22,623 to 23,569 | 23,725 to 25,959 | No: it changes only the driver |

**Batches.** A worker ran one job per round trip through the event loop, and under load that takes longer than the job. The executor's queue grew past `SaveDelay`, so jobs wrote `Saved` as well as `Done`, which slowed the loop further. Now a free worker takes up to 4 ms of expected work of one program. A queue in the host was the alternative, but the scheduler could not have moved those jobs. A wrong estimate costs little: the executor starts no further job after 20 ms of CPU time, and the watchdog returns the rest after 250 ms while the long job runs. The whole batch has one job's CPU budget, whose margin covers the 20 ms, so the time limit can hit only the job that caused it.

**The store.** A test program wrote 400,000 jobs through the ledger on one core, without pauses. Single runs, in µs per job and replica:

| Setting | µs |
| --- | --- |
| Start | 42.0 |
| Sorted commits | 38.5 |
| That, and one of: no compression; level 0 threshold 16; 16 MiB memtables; separate value files; 16 KiB blocks | 32.0; 33.4; 35.3; 38.2; 39.0 |
| Sorted, with a summary every 32 records (second series) | 40.2 |
| That, with no compression, threshold 16, a 16 MiB base level, 4 MiB tables and 16 KiB blocks | 30.6 |

The summary change removes a fifth of the keys, but its own gain is below this noise. The last level stays compressed, which cost nothing measurable. Larger memtables gained no more and would stay resident in an idle node.

That program hid the largest cost. The real node spent four times as much on compaction, and pebble's event log showed why: every flush holds the tombstones of uncommitted records, so a tombstone-density compaction merged each 2 MB flush with the whole store. These compactions run only when no other is due, which was seldom the case in a program that never paused.

**Stragglers.** On loopback the wait was about 25 ms. Scheduling delays exceeded it, and each mark costs a view change and a catch-up over up to 4,096 shards: 4% of the profile. With a floor of 77 ms, T4's p99 is 14 to 26 ms.

**The pause** halves the datagrams, and looked free while compactions used every spare core. But a job passes about ten batches in sequence, so with a fixed number of clients it leaves cores idle.

## What remains

Shares of all CPU time in a profile on 8 busy cores:

| Part | Share |
| --- | --- |
| `net/http` client, JSON and the driver's checks | 20% |
| `net/http` server and handler | 14% |
| Store: commit 7, lookup 6, log 3, compaction and flush 5, buffer and scans 3 | 24% |
| Protocol steps; the largest function is the timer heap, at 1% | 16% |
| Datagrams and decoding | 8% |
| Executor and its pipe | 7% |
| Go scheduler, monitor thread and garbage collector | 11% |

The two ends of HTTP are the largest part, and a batch endpoint would remove most of them. Next is the memtable's skip list, where half of the inserts are uncommitted records and their tombstones.

With 10,000 clients on 8 busy cores, admission control refused most requests, and the peak RSS was 201 MiB. A soft memory limit of 200 MiB did not lower it.
