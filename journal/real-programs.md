# Long runs, new programs and large outputs

Latencies are p50/p99 in ms. *Simulated* means `ceres-sim`; everything else used real processes on one machine with a RAM disk.

## How I knew

The headline load runs `checksum`, which compiles at once, runs in microseconds and prints 17 bytes, and the test harness let all nodes share one compilation cache. `tally` is 4 MB, takes about 3 s of CPU time to compile, and can print as much as it reads. With private caches, `53b4c6b` had a p99 above 2 s while devices joined, and needed 19 s for a burst of a new program. A device that submitted 32 sheets a second lost jobs to timeouts.

## Runs of 20 to 200 ms

Simulated (`compute`), one run per row. Each row includes those above it.

| Change | Latency | KB/s per device |
| --- | --- | --- |
| `53b4c6b` | 241/646 | 125 |
| Sampled polls | 206/503 | 132 |
| Renew the early barrier during the run, which outlasted it | 206/439 | 131 |
| Postpone `Saved` while the client waits for the outcome | 200/428 | 26 |
| Send `Committed` to the dispatcher twice | 200/421 | 26 |

The last gain is within noise overall, but the p99 from the end of a remote run to the answer fell from 298 to 114. Five ways to dispatch earlier gained nothing, because a dispatch costs a round trip too.

Postponing `Saved` keeps the promises: a job is saved only once a receipt says so, and until then a read may say "not found". It did cost the ability to recompute a blob output whose copies are all lost, so a job with such an output and a small input is now saved as it commits.

## Devices that have just joined

A client's upload waited for the local compiler. Load reports now list compiled programs, placement counts the compilation, and an upload returns once any worker has compiled the program. `BenchmarkJoiningDevices` on 3 cores of a busy machine:

| Change | Latency |
| --- | --- |
| Before | 131/29,148; 122/25,709 |
| Placement by compiled programs | 109/438; 121/543 |
| Also the changes below, and compiling at niceness 10 | 36 to 40/179 to 198 |

The first job after 20 idle seconds loads the program into a new executor. Its p50 on field links was 227 to 254, 220 to 223 with the rewritten module cached, and 173 with loading during the lease, against 122 with a running executor. Disabling the garbage collector while loading gained nothing.

A snapshot of an initialized Go guest would save at most 0.9 of the 2.4 ms that a 40-row sheet takes, and WASI marks no end of initialization. I did not compile the built-in programs at start-up either: every phone would pay for it, and its first jobs already run elsewhere.

## A burst of a new program

`BenchmarkNewProgram`: 2,000 jobs in a second through one of 30 nodes. I expected to delete two mechanisms that had gained little on 3 cores: compiling on other workers during the upload (`05d50d8`), and a window on leases (`c1973e9`). On 32 cores both pay. Seconds until the last outcome, with eight variants overlapping on the machine except in the last row:

| Variant | Three runs |
| --- | --- |
| Both as first written | 10.4, 13.0, 10.5 |
| A: compiling workers count as nearly ready; the first run revises the queue's estimate; a long queue dispatches before it refuses | 9.1, 7.8, 12.7 |
| A without the revision | 9.9, 6.8, 8.5, with 38 to 456 refusals |
| A without compiling during the upload | 20.9, 14.1, 17.9 |
| A without the window | 15.6, 15.5, 12.6 |
| A with a placement cost of 4 ms per proposal instead of the window | 15.2, 13.8, 13.9 |
| A with eight compiling workers instead of four | 9.4, 7.0, 9.0 |
| A with six, a window on each worker too, the uplink in load reports, and the run time in each dispatch | 4.0, 4.1, 4.1 |

Completion times per worker showed the cause. A worker with 200 jobs finished them in 1.2 s, and one with 650 needed 6 s: its uplink collapsed under renewals and retransmissions, as the submitter's had without a window. Others stopped at exactly 201 jobs, because they assumed 20 ms for a program that they had not run. I did not measure the four changes of the last row separately.

The price is up to six more compilations of a program that runs only once.

The window was wrong twice:

- It cut the saturated rate of 5 nodes on loopback with 1,024 clients to 27,000 to 28,300 jobs/s. Turned off below a round trip of 2 ms, the rate is 29,300 to 32,500; `53b4c6b` gave 32,200 to 38,300.
- A job held its share until it committed. With syncs of 20 to 140 ms, a submitter of 330 jobs/s got 4,251/5,059 although its uplink had room. Freeing the share 105 ms after the run gave 470/1,113.

## Outputs as large as inputs

The worker sends an output to seven members, so 32 sheets a second of 1 to 16 KiB fill a field link, while a dispatch sends the sheet once. Placement now counts the bytes in the window. One submitter among 20 nodes, on a busy machine:

| Placement | Latency |
| --- | --- |
| By the run queue only | 454/900 |
| Uplink delay counted once | 246/494; 538/6,068 |
| Twice, since the job also delays the others (chosen) | 249/410 |
| Four times | 262/731 |

On an otherwise idle machine the chosen rule gave 249/552, 242/499 and 233/445. `53b4c6b` had a p50 of 1.8 to 4.5 s there, and 1 to 22% of its jobs timed out. The estimate assumes 20 Mbit/s. Compressing inline outputs is untried, and would attack the cause.

## Both benchmarks against the release

Three alternating runs on an otherwise idle 32-core virtual machine, after both corrections of the window. The release ran with the benchmarks added.

| | `53b4c6b` | `df20524` |
| --- | --- | --- |
| `BenchmarkJoiningDevices`, latency | 24/2,390, 24/2,374, 24/2,061 | 24/72, 24/76, 24/71 |
| `BenchmarkNewProgram`, seconds until the last outcome | 17.8, 17.1, 18.0 | 4.0, 4.0, 4.3 |
| Its upload, s | 0.9, 1.1, 1.0 | 1.2, 1.1, 1.1 |
| Its executors' CPU time, s | 43, 13, 18 | 28, 24, 28 |
| Its program transfers, MB | 36, 17, 30 | 7.8, 7.8, 7.8 |

## Compiling the built-in programs in advance

A device without a neighbour that has the program still compiled `tally` or `route` while its first job waited. Each node now does so 30 s after its start. The first `ceres run route` of a new single node then took 0.28 s (one run, on a busy machine).

Doing it through the upload path was rejected: that asks six other workers to fetch and compile the program too. Doing it in every process was rejected for local meshes, where 1,000 nodes would write 47 GB. A lock file in the temporary directory selects one node per machine, which needs no flag.
