# The saturated rate of a small mesh

## Problem

T2 asks for twice etcd's 13,000 to 16,000 jobs/s on 16 cores. That leaves about 0.5 ms of CPU time for a job: the driver, one execution, and five replicas. The start, a50336b, used 0.9 to 1.1 ms, with a p50 of 28 ms and a p90 of 240 ms.

All rates are from `taskset -c 0-15 ceres bench --nodes 5 --concurrency 1024 --input-size 1024` on ext4, in an otherwise idle virtual machine whose host was busy. Versions alternated, three runs each. The same commit gave 24,000 to 33,000 jobs/s within ten minutes, so only figures of one series compare.

The first wrong guess was a stall: the same code gave 3,000 to 7,000 jobs/s with idle cores. That was the load of other work on the machine. Alone, it gave 15,000.

## First result

| 10 s runs | Jobs/s | p99 ms | CPU ms per job, mesh + driver | Peak node RSS |
| --- | --- | --- | --- | --- |
| a50336b | 13,662, 14,661, 14,952 | 276 to 316 | 0.92 to 1.01 | about 118 MiB |
| 8c14134, four minutes later | 27,232, 24,922, 24,409 | 70 to 76 | 0.52 to 0.56 | 137 MiB |
| 8c14134, 30 s runs | 25,700, 23,552, 25,132 | 72 to 77 | 0.54 to 0.59 | 152 MiB |

T2 was still missed. Alternating runs of `bench/` at 8c14134 gave 24,812, 27,687 and 30,572 jobs/s, against etcd's 14,356, 16,881 and 17,713: 1.64 to 1.73 times. The `etcd-queue` design was not run.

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

## What remained at 1.5 times etcd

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

## From 1.5 to 2.2 times etcd

`pprof` sees one process and no kernel. `perf record -g` over the whole benchmark showed a flat profile, with no function above 5%, so the gain had to come in parts. Single changes were measured on 12 cores of a shared machine, in alternating runs of 4 s. CPU time is in ms per job.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| The client's own connection pool | driver 0.148 | 0.091, 0.093 | Yes |
| A bloom filter of job keys, and one allocation per buffered write (not separated) | mesh 0.519 | 0.439, 0.458 | Yes |
| Batches at least 500 µs apart, 1,024 clients | mesh 0.444, 0.459; 3.5 datagrams | 0.405, 0.410; 2.0 datagrams | |
| The same only from 128 uncommitted records: 1,024, 600 and 200 clients | 19,622, 17,334, 13,229 jobs/s | 19,779, 19,193, 13,762 | Yes |
| `segmentio/encoding` for the client's responses | 10.2 µs per job; driver 0.094 | 1.8 µs; 0.077 | Yes |
| `go-json-experiment/json` for the same | 10.2 µs | 3.6 µs | No: slower, and its API is not stable |
| Never running a batch inline | mesh 0.444, 0.459 | 0.485, 0.445 | No |
| That, and `runtime.Gosched` before each batch | the same | 0.438, 0.442; 2.2 datagrams | No |
| Profile-guided optimisation | mesh 0.438, 0.420, 0.430 | 0.417, 0.411, 0.428 | No: 2%, and a build with a new profile takes 3.5 CPU minutes |
| Transparent huge pages for the heap | mesh 0.499, 0.495 | 0.512, 0.508 | No |
| A timer slack of 300 µs with several threads | the same | 0.498, 0.507 | No |
| Level 0 threshold 32 | compaction and flush 10.5% of samples | 7.6% | No: each scan of a repair would read twice as many tables |
| A base level of 64 MiB | the same | 10.0% | No |
| 2,500 clients | 19,624, 18,326 jobs/s | 16,094, 15,109 | No: jobs then outlast `SaveDelay` |

**The client.** `http.Transport` hands each request to a writing goroutine and takes the response from a reading one. The pool writes and reads on the caller's goroutine, and still parses with `http.ReadResponse`. It takes only `GET` and `PUT` with at most 32 KiB over plain HTTP: those are safe to repeat when an idle connection turns out closed, and need no early refusal. `fasthttp`'s client was not tried, because its calls take no context.

**The filter.** Every replica looks up every new job, on the event loop, and the lookup searched each memtable and each level's filter: 5.5% of all samples and a fifth of the loop. The filter answers with one memory access. It is built only under load, so a device in the field pays neither its 4 MiB nor the scan.

**Pacing.** The earlier pause of 1 ms lost because it applied at any load. With 128 records in progress, a job already waits far longer in queues than in the pauses.

The wrong guesses were huge pages, since most of the hot functions wait for memory, and the profile-guided build.

`cd bench && taskset -c 0-15 go run . --cases T2`, on otherwise idle 32-core virtual machines, one machine per series. Each etcd run directly followed its Ceres run.

| Series | Version | Ceres, jobs/s | etcd | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 4de840b | 25,499, 28,284, 27,285 | 14,992, 16,335, 16,054 | 1.70, 1.73, 1.70 |
| 1 | With the kept changes | 36,758, 36,819, 36,771 | 15,962, 15,555, 16,201 | 2.30, 2.37, 2.27 |
| 2, busy host | 8ab394b | 25,264, 23,685, 26,277 | 13,705, 15,742, 15,816 | 1.84, 1.50, 1.66 |
| 2, busy host | e8cef55, also with history-memory.md | 26,494, 35,821, 30,343 | 14,862, 16,348, 14,737 | 1.78, 2.19, 2.06 |
| 3 | e8cef55 | 32,229, 36,061, 35,894 | 15,101, 16,243, 16,572 | 2.13, 2.22, 2.17 |
| 3 | 3f6bf6d | 36,972, 35,427, 37,359 | 16,500, 15,947, 16,976 | 2.24, 2.22, 2.20 |

During the pair with 1.78, the virtual cores waited 43 s for the host's; in series 1 and 3 at most 0.2 s. NATS gave 34,484 to 41,327 jobs/s beside e8cef55 in series 2.

Then the protocol's steps took 23% of all samples, the store 19%, the HTTP server 16%, the driver 13%, the executors and their pipes 10%, and the Go scheduler, monitor thread and collector 10%. Not built: sequential keys for uncommitted records, which would make half of the skip list's inserts cheap (about 4%, with a new disk format), and a server without `net/http` (about 4%).

## Job streams

The target became twice the faster peer, which is NATS. That leaves about 0.2 ms of CPU time for a job, against 0.44. The HTTP server and the driver were 29% of the profile, so they came first.

| Design | Verdict |
| --- | --- |
| A list of jobs, answered by a list | Not built: the slowest job delays all answers. |
| A list of jobs, answered line by line | Not built: the client must choose between a timer and small lists, and cannot cancel one job. |
| HTTP/2 | Not built: it saves connections, but each job still has headers and a handler. |
| One request that stays open in both directions, with a JSON line per job | Built (6ce8268). |

A write takes the lines that have accumulated during the previous one, so no timer is needed. The client opens the stream in the background once two submissions overlap, and sends PUTs until the response has begun. That one rule covers a lone job, an older node, a proxy that buffers requests and a node without room for another stream.

Three things that a request had for free needed code. A guest token can expire during a stream, so each line checks it. `encoding/json` replaces invalid UTF-8, which would merge two job IDs, so the node uses a strict decoder. And a timeout closed the request's connection, so now a stream that was silent throughout a timed-out call takes no retry.

Each row changes one thing. Runs of 3 s with 1,024 clients alternated on 16 cores of an idle 32-core virtual machine, on ext4. CPU time is in µs per job.

| Version | Jobs/s | Mesh | Driver | Kept |
| --- | --- | --- | --- | --- |
| Before (323d733) | 28,035, 33,126, 33,056 | 444, 359, 366 | 95, 78, 79 | |
| PUT, with the pool as the driver's `http.RoundTripper` | 30,671, 33,922, 32,843 | 384, 351, 358 | 92, 87, 90 | Yes |
| PUT, without the pool | 29,065, 31,952, 28,904 | 379, 347, 382 | 125, 115, 131 | No |
| **Stream** | 38,730, 39,222, 41,041 | 320, 312, 302 | 48, 48, 45 | Yes |
| Stream, without `runtime.Gosched` before a write at either end | 37,415, 36,948, 39,114 | 329, 328, 308 | 56, 54, 52 | No |
| Stream, with a new goroutine per job instead of a reused one | 36,390, 39,884, 39,621 | 336, 312, 307 | 51, 46, 46 | Yes: within the noise, and less code |
| Stream, with deadlines stored in the timer heap's slice | 38,498, 38,836, 41,512 | 317, 317, 296 | 47, 48, 44 | No |
| Stream, reading 32 messages ahead to overlap their cache misses | 36,446, 38,227, 41,296 | 338, 320, 297 | 49, 50, 42 | No |
| Stream, with batches 100 µs apart instead of 500 | 38,687, 37,122, 41,225 | 320, 336, 303 | 46, 48, 43 | No |
| Stream, with 2,048 clients | 38,862, 41,006, 43,667 | 312, 301, 290 | 49, 47, 41 | No: twice the latency |

So the client needs no pool, but a driver that sends PUTs loses 5 to 12% without one. The pool now belongs to the driver.

The full comparison, with runs of 10 s, alternated with the commit before:

| | 7278b1b | Stream | PUT | etcd | NATS |
| --- | --- | --- | --- | --- | --- |
| T2, jobs/s | 29,494, 29,204, 29,974 | 33,324, 37,337, 34,300 | 28,354, 33,111, 28,856 | 13,204, 20,775, 16,069 | 32,799, 38,070, 40,469 |
| T2, p99 ms | 60, 58, 59 | 50, 46, 51 | 61, 53, 69 | 433, 228, 261 | 538, 458, 453 |
| T3, p50 ms | 106.2, 106.4, 106.0 | 106.5, 105.7, 106.1 | | | |
| T4 killed, p99 ms | 7.8, 8.2, 7.2 | 8.6, 7.0, 7.8 | | | |
| T4 paused, p99 ms | 23, 26, 22 | 29, 22, 19 | | | |

With 6,000 clients sending 32 KiB to one node, its peak RSS was 243 MiB with a stream and 242 MiB without (single runs on a busy machine).

T2 is missed by half. The wrong guess was that a new bottleneck would appear. Shares of all samples with streams, on a busy machine:

| Part | Share |
| --- | --- |
| The five event loops; the largest function is the timer heap's comparison, at 2% | 33% |
| Store: commit 8, flush and compaction 4, log 2 | 14% |
| The API's side of the streams | 10% |
| Driver | 10% |
| Executors and their pipes | 9% |
| Receiving and decoding datagrams | 8% |

The cost is now what each of five replicas does for each job: a `Prepare`, an `Accept`, a `Confirm` and their writes. A free API and driver would give only 1.25 times the rate. Twice needs one consensus round for many jobs, or fewer replicas, and both change the protocol.

## More clients than the mesh can serve

The rate fell as clients were added: 32,000 to 35,000 jobs/s with 1,024 on streams, 38,000 to 41,000 with 2,048, about 20,000 with 4,096 and 8,000 to 16,000 with 8,000. The counters showed two dropped messages and 6.4 `Accept`s per job instead of 4.

A batch of the event loop took all replies but only 512 group requests, although a device receives three of those for every two replies. Large batches thus starved them. One member's queue overflowed, the others marked it and stopped waiting for it, and it then had repair to do as well.

8,000 clients, runs of 4 s, 16 cores of a virtual machine whose host was busy (the same build gave 16,000 and 36,000 jobs/s with 1,024 clients):

| Window of leases | Group requests per other event | `Accept` retry at 3 × the mean | Thousand jobs/s | Dropped messages per job |
| --- | --- | --- | --- | --- |
| none | fixed 512 | no | 13, 16 | 2 with 4,096 clients |
| 512 | fixed 512 | no | 17, 19 | about 1 |
| 512 | fixed 512 | yes | 18, 23 | 1.1, 1.2 |
| none | 2 | yes | 20, 23, 24 | 0.01 to 0.4 |
| 512 | 2 | no | 12, 24, 30 | 0 to 0.06 |
| 512 | 2 | yes | 38, 38, 20, 31, 33 | 0 to 0.07 |
| 512 | 1 | yes | 42, 31, 25 | 0 to 0.1 |
| 512 | 16 | yes | 23, 17 | 0.2, 0.3 |
| 256 | fixed 512 | yes | 34, 26 | 0 |
| **256** | **2** | **yes** | 35, 28 | 0 |

The smaller window was kept because it dropped nothing and refused the fewest. A rule against dispatching jobs that only wait for their groups changed nothing (21, 20, 38 without it) and was left out.

## Tombstones of uncommitted records

A repeat of the scale-out test showed that 48 devices had fallen from 29,300 and 32,900 jobs/s to 15,300 and 17,000, while 12 were unchanged. One machine reproduced it: `ceres bench --nodes 48 --concurrency 9000 --duration 8s --data-dir /dev/shm`.

The wrong guess came from a bisection on a noisy host, which blamed the three changes of the previous section. Switching them off gave 13,200 and 14,200 jobs/s. A profile showed the cause at once: 28% of all CPU time was in `Store.Scan` under repair's comparison, against 14% before. Every job writes an uncommitted record and deletes it, so a range scan of those visits a tombstone for each recent job. `2e77d41` had replaced a scan per shard by one per batch, to open fewer iterators, and that scan also crossed all shards in between. A slow comparison makes its device a straggler, which is marked and compares again.

The ledger now keeps the keys of the uncommitted records in memory, and reads each by its key.

| Build | Thousand jobs/s | Refused | CPU ms per job |
| --- | --- | --- | --- |
| `9f7235b`, a scan per shard | 13.9, 20.8, 35.5, 26.9, 26.6 | 0 to 183 | 0.7 to 1.4 |
| A scan per batch | 11.8, 17.0, 12.2, 16.5 | 8,218 to 17,896 | 1.3 to 2.0 |
| **Keys in memory** | 24.6, 22.3, 18.8, 23.3, 28.8 | 0 to 369 | 0.8 to 1.1 |
| The same, and no device declares itself slow | 20.0, 29.2 | 32, 195 | 1.1, 0.8 |
| The same, and no dispatch from a full wired window | 19.4, 26.5 | 0 | 1.1, 0.9 |
| Both | 22.9, 30.4 | 0, 621 | 0.9, 0.8 |

The last three were run in turn with the third row's 23.3 and 28.8. They are within the noise, and were left out. Comparisons now take 3% of the CPU time.
