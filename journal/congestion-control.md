# Congestion control on shared backhauls

Figures are simulated unless they say otherwise, from `ceres-sim run backhaul` with seed 1. Seeds differ by about 5%.

## The two collapses

With 1,000 devices in 8 sites of 10 Mbit/s, 40 of a burst of 2,000 jobs/s committed, and 8 of 41 afterwards. Forming took 71 s with 37% of the datagrams dropped.

- **The burst.** A queue of 100 ms is full long before a round trip grows by the 250 ms that admission looked for, and a window of one job for each of 1,000 devices is too much anyway. Loss made writes mark members, the marks made rounds large, and a tail-drop queue drops large datagrams first. Barriers then stalled, and every waiting job renewed its lease each second: 425 `Prepare`s per commit. After the burst, rounds alone took 4.4 Mbit/s.
- **Forming** was rounds, views and joins ([sites.md](sites.md)), and handover queries (below).

## Roofline

A job sends five messages to or from 6.1 remote members, 820 bytes in all with headers, and four barrier datagrams: 5.4 KB. Eight links of 10 Mbit/s carry 1,850 jobs/s, or 1,700 with Ethernet headers. Under a limit the floor is 4.6 KB, or 2,150 jobs/s. The burst reaches about two thirds of that: links are 80 to 90% used, and the first seconds are spent on retransmissions. Shorter headers (89 of each datagram's bytes) and a `Confirm` without the full ballot were not tried.

## Options

| Option | Verdict |
| --- | --- |
| A window or rate per device, from its own loss | Not built. A device with one job a second has six samples, and cannot tell 5% loss from 1%. |
| Token buckets under a shared rate | Not built. 4,000 full buckets are a burst of 4,000 jobs. |
| Sequence gaps in the transport | Not built. Two of 1,000 devices talk every 35 s, so a gap shows that late. |
| Counters in the replies to rounds | Not built. Relays repeat their replies, and rounds stall first. |
| **Sampled reports to the leader; one rate per device, applied as a probability** | Chosen. |

## Steps

300 devices on 6 Mbit/s, which carry about 900 jobs/s. Goodput at 1,000, 2,000 and 8,000 offered:

| Version | Goodput |
| --- | --- |
| Loss as the signal, carried by rounds (14,000 offered in the last) | 131, 33, 0 |
| Subtrees within sites, backoff, longer leases, single barrier messages | 680, 177, 40 |
| Delay as the first signal; the limit also on `Prepare` and `Promise`; one query before a takeover | 788, 709, 171 |
| One cut per feedback delay; capacity in replies per second | 810, 765, 203 |
| Jobs without a lease are refused; smaller changes to the cuts; the final subtrees | 781, 862, 634 |

My first guess was that closing admission would be enough. It was not: with nothing admitted, the backlog kept the links full for over 15 s. My second was that loss is the natural signal. It shows two round trips late, and small `Prepare`s see 3% where 4% of all datagrams are dropped in each direction. Delay showed after 0.4 s.

At 1,000 devices, relayed barrier results, five `Prepare`s and three times the reports took the burst from 1,167 to 1,404 jobs/s. At 14,000 offered, sending each cut to every subtree took two seeds from 771 and 1,199 to 1,331 and 1,323.

Each part removed by itself, at 200 devices, 5 Mbit/s and 4,000 jobs/s for 15 s, seeds 1 and 2:

| Removed | Jobs/s |
| --- | --- |
| Nothing | 711, 693 |
| The leader's limit | 21, 11 |
| Refusing jobs without a lease | 594, 554 |
| Backoff of timeouts | 759, 627 |
| Sending cuts to every subtree | 766, 706 |
| Five `Prepare`s | 672, 673 |
| Relayed barrier results | 723, 717 |
| One query before a takeover | 754, 632 |

Only the limit and the refusal of jobs without a lease stand out from the noise at this size.

## Random loss and distance

The first test was an experiment: if the same loss or delay remains with far fewer replies, it is not the load. It took longest to get right.

| Attempt | Result |
| --- | --- |
| Conclude after any two similar periods | Learned a draining backlog as random loss of 25 to 40%, and opened the limit again. Loss with delay now never counts, and a limit that has helped needs eight periods. |
| Five `Prepare`s and backoff under any limit | Both hide losses, so every cut seemed to help: at 15% loss and a quarter of the capacity, as few as 35% of the jobs were admitted. |
| Count late losses under backoff | Old ballots reported 100% loss on an empty network. |
| Drop the learned loss at once when a period is clean | A burst's first replies precede its first losses, and erased it: 25 jobs/s instead of 87 at 10% loss. |
| Timeouts of `Accept` as a second loss signal | No gain with short queues, and 51 to 87 jobs/s instead of 84 to 109 with a satellite site. Removed. |
| Ignore round trips that waited for a view | No gain with a satellite, and one seed stayed at 18% after a change of route. Removed. |

The cases of `congestion_test.go` have 64 devices on links that carry about 160 jobs/s. Goodput after the onset, seeds 1 to 5:

| Network | Jobs/s |
| --- | --- |
| Ten times the capacity | 117 to 123 |
| A queue of 5 s | 100 to 111 |
| Bursty loss of 3% | 98 to 111 |
| Random loss of 10% | 80 to 103 |
| One site behind a satellite | 60 to 105 |
| A queue of 15 ms (two datagrams) | 24 to 56 |

When loss rises to 15% at a quarter of the capacity, 47 to 89% of the next 20 s of jobs commit, and then all. I set the tests' bounds below these values; my first bounds failed in 4 of 70 runs.

## Jitter with loss

Nine real devices on idle links with 5% loss and 100 ms of jitter refused 76% of 42 jobs/s, for minutes, with no problem in their status. Against the lowest round trip, jitter is delay, and delay with loss looked like a full queue. The cuts then left too few samples to finish the experiment. The tests had no such case, and ran one seed.

| Option | Result |
| --- | --- |
| Compare with each path's mean instead of its minimum | Not built. A burst's own samples would raise the mean, and jitter that begins later still looks like a queue. |
| Require that starts exceed timely completions by half | Jobs refused under the backoff counted as completions. A flood of reads completes too, so it ran with 23% drops. |
| **Require a rise in the load, or overdue operations** | Chosen. It saw a fall in the capacity late (93 jobs/s instead of 128), so 20% more loss at a queue counts too. |
| Learn the baseline continuously | A new leader learned a collapse as normal. A window now counts only after the next one has passed well, and notices carry the estimates. |
| A device's own limit: at least 32 jobs without other evidence, or cuts only while the delay grows | With a queue of 5 s, the onset fell from 69 to 6 and 9 jobs/s. Devices now use the leader's rule on their own demand. |
| Await feedback after each large increase | No gain |
| Grow from the limit that the devices report, not from the latest one | The worst satellite seed rose from 39 to 54 jobs/s. |
| Cut at 125 ms if half the replies are missing | With a queue of 5 s, 177 jobs/s instead of 210. Removed. |
| A mild overload first gets a limit that refuses nothing, which ends redundant datagrams | `saturation` at its nominal capacity misses 0.8% instead of 12.5%, but its p99 is 10 s. |

The experiment's similarity tests went: a measurement becomes the baseline once it persists at under half the replies. Three periods of that were too few after a full queue: about one run in 200 learned its own backlog, and ran with up to 71% drops. It now takes seven. The nine devices now refuse none of 3,356 jobs. With 30% more loss for 5 s they refuse 104.

Two wrong guesses cost most. I took slow disks for harmless because a `Promise` needs no sync, but fences hold it in each view change; the thresholds now allow four syncs. And behind a satellite, members that had never been timed showed 550 ms of "queue" under a limit. Ignoring those samples, together with not waiting for distant witnesses, took that case from 75 to 109 jobs/s.

Goodput after the onset on seeds 1 to 16, worst and mean, when the links carried about 160 jobs/s:

| Network | Before | After |
| --- | --- | --- |
| Ten times the capacity | 109, 118 | 111, 121 |
| A queue of 5 s | 66, 96 | 78, 99 |
| Bursty loss of 3% | 86, 103 | 102, 115 |
| Random loss of 10% | 45, 88 | 85, 93 |
| One site behind a satellite | 45, 71 | 95, 112 |
| A queue of 15 ms | 31, 56 | 52, 64 |
| The capacity falls to half the load | 117, 126 | 118, 125 |
| The load grows by 5% a second | 118, 128 | 112, 129 |

The price is in three onsets: 100 instead of 114 jobs/s when the capacity falls, 100 instead of 115 during slow growth, and 23 instead of 39 with a queue of 5 s.

## Handover queries

With 500 devices on 2.5 Mbit/s, 139 of 200 jobs/s committed. The first members offer thousands of shards to nearly everyone in one burst, which overflowed the queue in every pass: 60% of all datagrams were dropped 20 s after forming. They now send 32 at a time.

| Pause between batches | Forming | Dropped at 42 jobs/s | Goodput at 200 and 800 offered | 1,000 devices on 10 Mbit/s at 42 jobs/s |
| --- | --- | --- | --- | --- |
| None | 30 s | 60% | 139, 208 | 0.72 Mbit/s, 6.8% dropped |
| 1 s | 26 s | 0% | 201, 263 | 1.69 Mbit/s |
| **200 ms** | 42 s | 0.2% | 198, 297 | 0.37 Mbit/s |

## What remains

- A route that gets 350 ms longer just as the load doubles can still cost up to a quarter of the next 20 s of jobs.
- With shorter datagrams the test links carry about 270 jobs/s. A gradual overload misses the test's bound of 162 in about one run of 40. In the traced run the first cut came at 22% loss, and its backlog took 10 s.
- Very short queues: the loss of large datagrams is not measured.
- One device that floods its own narrow backhaul leaves a backlog of saved jobs for 20 s or more, with up to 22% drops.
- With a queue of 5 s, and under such a flood, earlier versions evicted one or two healthy devices in one seed of five.
- The limit is one for the whole mesh, so one narrow site slows all. Traffic without jobs or reads causes no limit.

## A deep queue without loss

Requiring a rise in the load or overdue operations let `saturation` collapse at 24 devices and 600 messages a second: 14 of 16 seeds never drained, and seed 1 had no limit for 80 s. The queue inflated the path delay by which an operation counts as overdue, and the leader had no baseline yet.

| Variant | Failing seeds of 128 |
| --- | --- |
| `53b4c6b` | 1 |
| **A delay above 500 ms is always suspect, on the leader and on each device** | 6 |
| The same at 800 ms | 15 |
| Also keep the limit while operations are overdue | 6 |
| Also end redundancy on a device whose round trips have grown by 400 ms | 5 |
| Also treat no such delay as a mild overload | 14 |
| At 800 ms, also cut on periods with too few samples | 31 |

### The remaining failures

At half the nominal capacity, 3.5 of 5 jobs/s committed, against 4.6 at `53b4c6b`. I suspected the renewals of polls. Removing each kind of traffic showed that second copies were the main cause (48 seeds; all rows have the first two changes of the next list):

| Removed | Failing seeds | Goodput at 5 jobs/s |
| --- | --- | --- |
| Nothing | 4 | 3.5 |
| Renewals of early barriers | 4 | 3.5 |
| Polls | 5 | 3.9 |
| Early retransmissions to stragglers, and hedged barriers | 0 | 4.3 |
| Second copies | 0 | 4.8 |

A trace of the leader's decisions showed four more faults. The five changes:

1. The leader repeated its notice every 150 ms into a queue of seconds, up to 6% of all messages. It now waits one queueing delay.
2. Proven congestion set no limit if only takeovers ran, because no report had a demand. It now sets one that refuses nothing.
3. A device stops its second copies once its round trips have doubled and grown by 50 ms. The minimum for that comparison now expires, so that copies resume on a longer route.
4. Few starts counted as a low load, so the leader adopted queues of 2 and 4.7 s as the baseline and ended the limit. The replies must now be few too, and the delay must not be growing.
5. Members that were first timed behind the queue inflated the path delay, which kept each device's own gate open. Under a limit and without sites it is now at most twice the minimum.

| Changes | Failing seeds | Goodput at 5, 10, 50 and again 50 jobs/s |
| --- | --- | --- |
| None | 3 of 48 | 3.5, 4.0, 3.0, 3.5 |
| 1 and 2 | 4 of 48 | 3.5, 4.2, 4.1, 5.2 |
| 1 to 3, with half the threshold | 3 of 48 | 4.5, 5.8, 5.0, 5.5 |
| The same and 4 | 1 of 64 | 4.5, 5.8, 5.1, 6.0 |
| **All five** | 3 of 384 | 4.2, 5.4, 6.1, 7.0 |
| `53b4c6b` | 4 of 384 | 4.7, 6.4, 5.7, 6.9 |

I took the higher threshold so that ordinary jitter keeps the copies. Goodput up to the nominal capacity is still 10 to 15% below the release's.

| Not kept | Result |
| --- | --- |
| A device behaves as under a limit at a queue of 500 or 250 ms | 2 and 8 of 48 fail. |
| The leader ends second copies at a delay of 40 ms | 2 of 48, and no more goodput than the local rule |
| The local rule also ends early retransmissions | 1 of 48, with less goodput |
| Keep the limit in periods with few samples and a backlog | 0 instead of 1 of 128. A low limit itself causes few samples, so it might never end. |
| Measure every delay against the device's minimum, and never double an unused limit | 4.6, 6.2, 7.1, 7.9 on 64 seeds. Distant members would count as a queue. |
| Keep a path's minimum for 2 minutes after a large rise | 0 of 64, but a longer route would count as a queue for that long. |

Removing `estimateFenceDelay` was not measured: the traced queues were seconds long.

## A false full queue on a longer route

When all routes got longer as the load tripled, a limit sometimes lasted 7 s. One period with 5 losses in 41 samples counted as a full queue, so the baseline was adopted after seven periods instead of two. That loss must now exceed its margin by two standard errors. On seeds 1 to 16, with the changes above, the worst run commits 83% of the first 20 s instead of 72%, against a bound of 70%.

The overloaded backhauls keep their mean goodput within 2%, except that it rises from 189 to 198 jobs/s behind a queue of 5 s, where the worst seed rises from 138 to 170.

## 1,000 real processes against the release

`ceres chaos backhaul --nodes 1000 --backhaul 10 --data-dir /dev/shm`, three alternating runs on an otherwise idle 32-core virtual machine. Each commit ran its own harness. No run violated a promise or evicted a healthy device.

| | `53b4c6b` | `42f1418` |
| --- | --- | --- |
| Forming, s | 34, 35, 39 | 37, 36, 38 |
| p50/p99 at 42 jobs/s, ms | 169/483, 167/457, 169/488 | 160/259, 159/263, 160/259 |
| Use of a backhaul at 42 jobs/s, Mbit/s | 0.58, 0.51, 0.56 | 0.36, 0.37, 0.34 |
| Commits a second in a burst of 2,000 | 527, 898, 1,018 | 1,650, 1,381, 1,178 |
| p50/p99 of those jobs, ms | 377/10,042, 275/3,626, 291/4,955 | 238/1,790, 366/4,628, 304/3,404 |
| Jobs of the burst that missed after over 1 s, % | 1.0, 0.4, 0.7 | 0.06, 2.2, 0.5 |
| Use of a backhaul in the burst, Mbit/s | 6.5, 6.4, 7.3 | 7.3, 7.0, 5.8 |
| Datagrams dropped in the burst, % | 31.7, 5.7, 7.1 | 0.9, 5.2, 4.1 |
| p50/p99 from 5 s after the burst, ms | 167/647, 168/527, 170/619 | 158/257, 161/286, 159/320 |

An earlier series of the release committed 1,031, 1,070 and 1,174 jobs/s, so the ratio of the medians here, 1.5, may overstate the gain. The worst new run used the least of its backhauls, which suggests a limit that was cut too far. I did not trace it.

## Clients that retry and read

A refused client tries three other devices, so a cut raised every device's demand. The first two cuts then had no effect, and the next two took the load to a fifth of the capacity. Simulated: 240 devices on 3 Mbit/s, mean goodput of 5 to 12 seeds. Compare only neighbouring rows of one series.

| Series | Change | Offered 700 to 900 | 1,500 to 2,000 | 5,000 to 6,000 |
| --- | --- | --- | --- | --- |
| 1 | Before | 525 | 563 | 530 |
| 1 | A bucket of fractional tokens; a first cut of a quarter with sites; a lagging baseline load; a later acceleration | 583 | 600 | 550 |
| 2 | The same | 560 | 587 | 502 |
| 2 | Only: a burst on backhauls is cut at 40 ms without loss | 558 | 582; p99 2.4 s instead of 3.8 | 506 |
| 2 | Only: a cut assumes that every device uses its limit up | 551 | 590 | 506 |
| 2 | Only, not kept: under a limit a read asks one member first | 586 | 583 | 518 |
| 3 | Both kept changes of series 2 | 554 | 583 | 504 |
| 3 | Only: faster growth at empty queues | 559 | 594 | 514 |
| 3 | Only: a higher capacity estimate after later cuts | 563 | 588 | 503 |
| 3 | Only: a target delay of at least 30 ms | 571 | 584 | 488 |
| 3 | Only, not kept: no third cut below the capacity | 564 | 593 | 504 |

Most of these are within the noise. I kept those that answer a trace of 1,000 real processes, where the delay is 10 to 20 ms with a third of each link unused, and one noisy period set the capacity a third too low. Cheaper reads made a flood of reads switch the limit on and off, with over 10% drops.

The baseline had learned a slowly growing load together with its queue. With the lag, the worst of 12 seeds of that test rose from 162 to 217 jobs/s. A longer route then still cost a third of the jobs on 10 of 32 seeds. A delay below 500 ms without loss now starts no limit while half of the replies arrive, and no seed of 32 fails.

On 1,000 real processes at 10 Mbit/s, in jobs/s:

| Version | Burst | Runs |
| --- | --- | --- |
| Before | 15 s | 1,600, 1,252, 808 |
| Series 1 | 15 s | 1,155, 1,344, 1,410 |
| Series 1 | 12 s | 1,273, 1,447, 974 |
| Series 2 | 12 s | 1,413, 1,256, 1,222 |
| Series 3, with per-site polls | 20 s | 1,392, 1,395, 203 |

### Open

- The run with 203 had a busy host, used 2.1 Mbit/s, and had not recovered 25 s later. See [Starved processors](#starved-processors).
- 20 Mbit/s give no more than 10 on one machine. 400 processes on 4 Mbit/s commit 672 of 800 and use 87% of their links, and 200 on 2 Mbit/s commit 305 of 400, which points at the 32 cores. But two of those runs dropped 2.6 and 4.4% of the datagrams, which a lack of cores alone does not explain.

## Starved processors

I reproduced the run with 203 on 200 processes, 2 Mbit/s and a burst of 400 jobs/s, by restricting the formed mesh to three or four cores with `taskset`. Other work shared those cores, so the runs had unequal processor time and are no controlled comparison. Traces of the leader's decisions, of each round and of the message types showed five faults:

| Fault | Evidence | Change |
| --- | --- | --- |
| Clients of a slow leader also ask the fallback runners, and each runs rounds through the whole mesh | Seven runners at once, with up to 48 transmissions a second. Rounds were 9,200 of 12,000 messages a second, 18 s after the burst. | A fallback runner that hears the leader or an earlier rank starts one round a second. |
| Local polls keep their rate at any delay | 6,800 of 11,600 messages a second at 42 jobs/s | Their interval is twice their queueing delay, from 50 to 250 ms. |
| A stalled leader reads a second's reports in one period | A capacity of 9,000 to 14,000 replies a second instead of 3,000 to 4,500. The floor of 16% of that prevented every later cut. | Rates are averaged over twice the timer's delay, and a late leader asks for fewer reports. |
| An unused limit doubles in every period, also an empty one | 20 to 9,000 jobs/s per device, while work accumulated | Removed. Refusals raise it, and it expires. |
| The remaining delay becomes the baseline, and the limit ends within the burst | The delay had fallen from 266 to 99 ms. The next limit came 4 s later, with up to 40% loss. The failing satellite seed was the same. | If the cuts have shortened the delay, the limit ends only below 1.3 times the capacity. |

| Real processes | Cores | Commits of 400 jobs/s | p50/p99 from 5 s after the burst, ms |
| --- | --- | --- | --- |
| Before | 3 | 172, 63 | 9,820/15,000, 15,000/15,000 |
| Before | 4 | 222 | 563/2,675 |
| After | 4 | 332, 257 | 124/275, 124/432 |

1,000 processes that got 13 to 16 cores then committed 778 of 2,000 jobs/s, and had 151/503 ms afterwards against 133/426 before. Rounds were still 40 to 50% of their messages in the burst.

In the simulator one shared queue stands for the processors. With 10,000 messages a second, on seeds 1 to 6:

| Removed | Goodput in the burst | Runs with a p50 above 500 ms afterwards | Runs that miss that, 95% afterwards, or 42 jobs/s in the burst |
| --- | --- | --- | --- |
| Nothing | 19 to 94, mean 59 | 0 | 1 |
| The pacing of runners | 14 to 93, mean 49 | 0 | 3 |
| The spacing of polls | 14 to 86, mean 45 | 1 | 4 |
| The controller's changes | 27 to 94, mean 68 | 0 | 1 |
| All | 36 to 70, mean 51 | 3 | 6 |

That queue never stalls the leader, so it cannot show the gain of the controller's changes, and I did not isolate them on real processes. My first test had 12,000 messages a second, where seed 1 under churn had gone from 14 to 121 jobs/s. Without churn it passes without any of the changes, so a second test has 10,000. It checks only the recovery, because the burst of seed 2 commits 19 jobs/s, less than the ordinary load. In a similar trace, the first cut took 3 s to pass through the queue, which by then held 4 s of messages.

A model with a fair share per device gave the leader an unbounded queue and reports that were 20 s old. Real leaders showed neither, so I dropped it.

## False limits on 32 seeds

On seeds 1 to 32, 4 of the 768 runs of the congestion tests failed: the satellite, rising random loss, and longer routes twice.

| Cause | Change |
| --- | --- |
| 15% random loss adds 8 to 10 ms, which counted as a short queue | A short queue must also cost 15% of the replies. Two standard errors of the delay were not enough. |
| At a low load, loss was neither proven nor absent, so the limit neither grew nor ended for 12 s | Such periods count toward a new baseline. |
| On a longer route, three random losses or the lag of the replies made the delay harmful | The loss must exceed two standard errors. With sites the replies are not considered, because a burst has its own rule. |
| A few losses in one period, after seconds of a longer delay without any | A queue that is shorter than one that dropped nothing does not overflow. |

Now 3 of 768 fail, which is no measurable gain. Longer routes fail on seeds 6 and 26, with 63% of the first 20 s against 70%: 7 losses in about 70 samples pass a test of two standard errors that is repeated seven times a second. The devices' own limits then stay low for another 5 s. A sequential test over several periods is the next thing to try. A flood through one device fails on seed 19, with 69% against 75%; I did not trace it. An intermediate version passed longer routes and rising loss on 64 seeds, so a change must be judged on hundreds.

The saturation test passed seeds 1 to 150, both before these changes and with most of them, so its rare stall was not reproduced.

## Runs of the simulator and of 1,000 processes

Simulated: 500 devices in 8 sites under field churn, 6 ms within a site, 50 ms and 1% loss between sites, and tail-drop queues of 100 ms. Each point is one burst of 20 s, onset included. Clients repeat a refusal three times through other devices, and 30% read their outcome again.

The same clients on 1,000 processes behind kernel queues, three runs on one 32-core AMD EPYC virtual machine:

| T21 | Target | 10 Mbit/s | 20 Mbit/s |
| --- | --- | --- | --- |
| Forming through one contact, s | 60 | 36, 34, 44 | 33, 30, 34 |
| Mbit/s of a backhaul at 42 jobs/s | 1 | 0.43, 0.41, 0.40 | 0.39, 0.39, 0.40 |
| Commits of 2,000 jobs/s | 1,200; all | 1,392, 1,395, **203** | **1,272, 1,324, 1,580** |
| Jobs that missed after over 1 s, % | 0 | **0.1, 0.5, 84** | **1.2, 0.5, 0.1** |
| p99 from 5 s after the burst, ms | Normal | 255, 244, **15,000** | **393**, 247, 328 |

No healthy device was evicted. The third run at 10 Mbit/s had a busy host. Simulated, 20 Mbit/s carry all 2,000 with a p99 of 209 ms.

At `b297313`, with the changes for starved processors, on that machine beside other work. The first run at each rate had the busiest host:

| T21 | Target | 10 Mbit/s | 20 Mbit/s |
| --- | --- | --- | --- |
| Load average of a minute at the end, with the mesh | | 606, 263, 128 | 490, 348, 138 |
| Cores used, mean of the run | | 10.2, 14.3, 13.8 | 12.3, 13.0, 14.0 |
| Forming, s | 60 | **82**, 36, 37 | 47, 32, 32 |
| p99 at 42 jobs/s, ms | 220 | **2,385**, 195, 183 | **682**, 206, 215 |
| Mbit/s of a backhaul at 42 jobs/s | 1 | 0.71, 0.46, 0.48 | 0.50, 0.46, 0.48 |
| Commits of 2,000 jobs/s | 1,200; all | **235**, 1,422, 1,613 | **937, 1,836, 1,813** |
| p99 of those jobs, ms | 300 at 20 Mbit/s | 18,095, 1,249, 3,496 | **12,290, 3,508, 927** |
| Jobs that missed after over 1 s, % | 0 | **31, 0.6, 0.2** | **27, 0.9**, 0 |
| p50 from 5 s after the burst, ms | Normal | **1,347**, 136, 132 | 156, 138, 128 |
| p99 from 5 s after the burst, ms | Normal | **15,000, 325, 360** | **15,000, 468**, 236 |

No promise was violated, and no healthy device was evicted. In the two first runs the load generator was starved too, and recorded 19,000 and 32,000 of about 42,000 jobs. They were not traced, and show that a severe shortage of processors still leaves jobs that time out after the burst.

```sh
ceres-sim run backhaul --devices 500 --backhaul 10 --rate 16000     # one point
ceres chaos backhaul --nodes 1000 --backhaul 10 --data-dir /dev/shm  # real processes
```

## Loss while the queue is empty

`TestOverloadedBackhaulsKeepTheirGoodputAndRecover/bursty_loss` committed 130 jobs/s on seed 2, of a capacity of 270. A trace of the cuts showed nine in 20 s for a loss of 7 to 9% at a delay of 5 to 15 ms, although the overload had shown a queue of 58 to 126 ms. Each was small, but lowered the estimated capacity and restarted the growth. The loss never lasted long enough to be adopted as the baseline.

Once a limit has seen a deep queue overflow, loss below 20% now counts only together with half the target delay, or a backlog. Jobs/s on seeds 1 to 8, lowest to highest:

| Case | Before | After |
| --- | --- | --- |
| Bursty loss | 130 to 206 | 182 to 210 |
| Random loss of 10% | 115 to 164 | 130 to 160 |
| A site behind a satellite | 151 to 170 | 155 to 166 |
| Ten times the capacity | 210 to 224 | 204 to 224 |
| Loss without delay, and delay without loss | 144 to 168, and 184 to 211 | identical |

A mesh in which only some backhauls have shallow queues was not tested. Their loss now needs a backlog or 20% to cut the limit.
