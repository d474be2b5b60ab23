# Measurements for 0.2.0

## Problem

Polls within sites, one admission policy and weighted placement all changed the main job's path after its last measurement. Each had been measured alone, mostly in the simulator. These runs compare their sum, `b297313`, with `9f7235b`, which precedes them. The builds alternate. [performance.md](../docs/performance.md) has the commands.

## Separate machines

Fifty machines of 4 cores, taken as they came. Earlier runs had used the best 50 of 80. No job was missed and no promise violated. Times are in ms.

| Case | `9f7235b` | `b297313` |
| --- | --- | --- |
| T1: p50/p99/p99.9 | 144/198/285, 139/189/306, 137/171/244 | 140/191/255, 138/175/248, 136/170/294 |
| Its datagrams and KB per job | 77 to 80; 8.8 to 9.6 | 75 to 78; 6.9 to 7.3 |
| T26, 30 s | 138/226/439, 139/225/441, 137/227/433 | 137/234/460, 137/220/429, 139/231/439 |
| T27 with sites, worst second: a site dies | 896, 969, 1,945 | 588, 407, 514 |
| The leader dies | 378, 400 | 233; at `ae67536` 335, 243 |
| A poller dies | not run | 242 |
| T27 without sites: the leader dies | 730, 256 | at `ae67536` 237, 270 |
| 120 devices die at once | 2,230, 2,399 | at `ae67536` 1,146 |

The second and third runs with a dead site had 49 machines. The simulator gives 312, 318 and 369 ms for that case.

T21 on 49 machines, with one contact and the network's own limit of 1.43 Mbit/s between each pair of sites: the mesh formed in 75 s, p99 was 228 ms at 42 jobs/s, 1,233 of 1,887 offered jobs/s committed, and p99 was 208 ms afterwards. 770 read-backs failed. The likely cause is a `--linger` of 8 s, which stopped nodes while other drivers still read, but that was not verified.

## A leader that dies during a view change

`TestSiteDeathDelaysFewJobs` fails 9 of the seeds 1 to 120 (`-first-seed 1 -seed-count 120`), with a p90 of 1.3 to 2.2 s against 300 ms. My first guess was that the pollers had not noticed the dead site. They all had, within 300 ms, but none of their barrier rounds succeeded.

In all nine the leader died within 70 ms of sending an accept round. The members had sealed the epoch (V3), so no barrier could succeed until a successor had decided that view, 3.0 to 3.4 s later in the three that I traced. The election takes about 2 s of that. The successor then waits one `ViewInterval`, which it could skip when it is sealed. Polls and witnesses go on meanwhile, so most jobs do not wait.

This is open. A bound of 300 ms needs another member to finish the view change within about two round trips of the leader's silence. That would also preempt every leader that is merely slow, and needs its own evaluation under congestion.

## Runs that gave no figure

- A first T21 run took over 100 s to form, and 19 machines missed the start time.
- T18 to T20 were given a start time that 4,000 processes, which need 48 to over 75 s to form, did not meet. They were not repeated, so their figures remain those of `c8d9b32`.

## One machine

| Case | `9f7235b` | `b297313` |
| --- | --- | --- |
| Headline load for 30 s, p99 | 231, 228, 208 | 215, 212, 206 |
| T15: CPU ms per job | 11.4 to 11.8 | 11.6, 11.6, 11.4 |
| T15: datagrams; KB | 75; 8.0 to 8.3 | 76, 75, 73; 7.0, 7.1, 6.6 |
| T22: datagrams | 230, 240, 232 | 272, 242, 245 |
| T17, s | 29.4, 27.1, 28.0 | 25.1, 26.1, 25.8 |
| 5 nodes on 16 cores with `--stream`, jobs/s | 39,816, 39,610, 35,920 | 38,409, 35,067, 35,531 |

The saturated rate of 48 devices had halved; [throughput.md](throughput.md#tombstones-of-uncommitted-records) has the cause, which `ef8e450` removes.
