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

`TestSiteDeathDelaysFewJobs` failed 9 of the seeds 1 to 120 (`-first-seed 1 -seed-count 120`), with a p90 of 1.3 to 2.2 s against 300 ms. My first guess was that the pollers had not noticed the dead site. They all had, within 300 ms, but none of their barrier rounds succeeded.

In all nine the leader died within 70 ms of sending an accept round. The members had sealed the epoch (V3), so no barrier could succeed until a successor had decided that view, 3.0 to 3.4 s later in the three that I traced. The election takes about 2 s of that. The successor then waited one `ViewInterval`. It now skips that when it is sealed: one of the nine seeds passes, and the others have a p90 of 0.5 to 1.2 s. Polls and witnesses go on meanwhile, so most jobs do not wait.

The rest is open. A bound of 300 ms needs another member to finish the view change within about two round trips of the leader's silence. That would also preempt every leader that is merely slow, and needs its own evaluation under congestion.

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

## After the index of uncommitted records

The figures above were not repeated for `2d9d591`, which gives the same simulator traces as `b297313` on 2,000 seeds. These ran on one machine:

| Case | `9f7235b` | `2d9d591` |
| --- | --- | --- |
| 48 saturated nodes, jobs/s | 21,734, 29,187, 24,635 | 31,121, 34,866, 31,903 |
| T5: p99 in the storm; worst second | 739, 579, 497; 840, 687, 633 | 1,703, 1,855, 1,515; misses in each |
| T7: outcomes in time; least served device, % | 92, 88, 97; 0, 0, 48 | 96, 101, 102; 75, 65, 52 |
| T8: last slow second of the 90 s; healing, s | 90, 87, 83; 7.6, 8.6, 13.9 | 90, 88, 5; 8.6, 8.7, 10.4 |
| T21 at 10 Mbit/s, busy host: p99; burst, jobs/s | 421, 308, 341; 1,190, 1,153, 1,343 | 506, 492, 168; 395, 869, 1,409 |
| Seconds that its cores waited for the host | 327, 155, 248 | 552, 322, 60 |
| T21 at 20 Mbit/s | 270, 246, 251; 1,536, 1,521, 1,479 | 166, 188, 175; 1,603, 1,481, 1,487 |
| T24: a new program's burst, s | 4.3, 3.9, 4.3 | 5.7, 4.7, 4.4 |

T6, T14, T16 and the interfaces were also measured at `2d9d591`. Scale-out had been 2.6 to 3.2 times with 0.1.0, on machines of 4 cores with 384 clients each; the two are not comparable.

T5 has regressed on one machine, and a further run beside other work missed over 1% of all its jobs. The simulator gives a p99 of 367 and 370 ms for the two builds, so the cause is probably CPU time. In a profile, `View.ApplyChange` takes 7% of it, in bursts on all processes at once, and `Member.GetSiteID` 2.5%. Neither is improved yet.

### A reported violation of P2

One T8 run of each build, in each case the one on the busiest host, reported one violation of P2 and none of another check. The line with its details was not kept. The scenario's two long jobs had 2.625 billion iterations, above the limit of 2.5 billion, and took up to 4.1 s of CPU time on a loaded machine. A somewhat slower core would correctly commit a time limit, which the checker takes for a wrong result. Making those jobs longer gives the same report: P2 alone, while linearizability holds. That is an inference, and no trace: four more runs of that seed on a quiet host passed. The jobs were shortened to 2.25 billion, and restored once the report was [reproduced](partition-wrong-result.md).

## Two stalls that the audit found

**Listings starved a slow member's catch-up.** A page advances at the pace of a majority, and kept asking a member with a 4 Mbit/s uplink for as much as the others. Its own repair requests shared that full queue. A member's replies now start at 4 KiB, grow with each timely one, and start again after a timeout. In `TestListingsKeepASlowMembersQueueShort`, seeds 1 to 3, the queue fell from 7.3, 8.1 and 3.8 s to 0.8, 0.6 and 0.7 s. Listing 10,000 jobs on five devices takes 3.7 s either way.

**The mesh stalled after a cut between sites had healed**, with 1,000 processes behind backhauls of 10 Mbit/s. The audit's listings, which no limit covered, kept the backhauls full. The leader then proposed a view with over 200 admissions. Some members accepted it and sealed the epoch, but it did not reach a majority. From then on each reply to a heartbeat carried that change too, up to 38 MB in 6 s. The simulator, without listings, showed no stall on seven runs.

| Build | After the healing | Datagrams dropped |
| --- | --- | --- |
| `2d9d591` | No commit for 34 s | 1.6 million |
| With replies sized by their pace | Longest gap 1.4 s; four nodes not ready in 60 s | 0.8 million |
| `5e0db5e`: also a backoff of fragment requests, and a quarter of the reply size under a limit | No view for two minutes; P4 violated, and 3,044 jobs not read back before the run ended | 1.4 million |
| **Instead: under a limit, 32 admissions a view, and listings pause below 0.25 jobs/s** | Longest gap 1.3 s; every check held | 0.7 million |

These are single runs, and the last two changes were not measured apart. My first guess was the retransmission of fragments, which sent up to three times the bytes of their messages. Backing it off did not help, and was reverted. Not built: omitting the accepted change from a reply to a leader that knows it.

## What the audit still finds

The audit was repeated with those changes, on fresh seeds: 1,009,463 requests in five runs, one of them with real power losses. P1 to P5 held. Behind backhauls the longest gap between commits was 4.9 s. These are open:

| Finding | Evidence |
| --- | --- |
| Slow uplinks still catch up late. | `health` failed 7 of 317 cases in 800 s on 40 nodes, seed 74115. Those nodes lack 5 to 21 shards instead of about 125. The bound on replies is per page, so many concurrent pages still fill an uplink. |
| Queued sheets starve under a lasting limit. | `sum outbox` failed for 7 sheets behind backhauls, seed 96482. Two were saved after 164 and 273 s, and five were still queued when their site was destroyed. No sum succeeded in the last 170 s. The outbox has no priority over other requests. |
| `ceres recover --force` applied its step, but its check timed out. | Once, on a node with a slow uplink, seed 65603. Not traced. |
| A minority that can only send stops all commits at first. | Two of three cuts of 14 s, with refusals for `concurrency_limit`. In three cuts of 70 s (seeds 9101 to 9103), 3,970 to 4,296 jobs committed and P4 held. Seed 9100 skipped the cut, because two nodes were not ready 60 s after joining. |

## The mixed day

At `b297313`, two runs missed 96 jobs on a saturated host, and none. At `a8718f0`, three runs missed 0 of 12,571, 0 of 12,474 and 291 of 12,736. All 291 were refusals. Their reason was not recorded, and the machine ran only one simulation beside them, at a load average near 100.

The simulator did not show them: six runs of 40 s with 200 or 600 devices, 8 sites, backhauls of 10 Mbit/s and no history missed no job. With one queue of 8,000 messages a second for 200 devices, four runs refused 6 to 22%, but any overload does that, so it traces nothing.

## Six simulated hours

`ceres-sim run churn --devices 4000 --duration 6h --rate 42 --seed 9` at `2d9d591`: 18,501 views, and all 907,962 saved jobs committed, with no violation, exemption or blocked shard. p99 was 248 ms, and 0.028% of the samples were misses. Repair's p99 was 6.3 s, above T11's 6 s.
