# Overload of the quorum traffic

## How I knew

`ceres chaos discovery-storm --nodes 1000` ran on a machine whose cores were mostly taken by other work. It never finished. Five minutes in, the view had been stuck at epoch 34, and nodes that had committed a dozen jobs had sent 80,000 messages each. The simulator's `retry-storm` passed, because it overloads the workers and not the messages.

I added the scenario `saturation`: 200 devices share one queue, 8 s deep, that carries about 400 jobs/s. The load goes through 0.5, 1, 5, 5, 0.5 and 0.5 times that. The mesh collapsed and stayed collapsed after the load had gone, which breaks P4.

## Steps

Goodput in jobs/s per phase, seed 1, phases of 10 s (15 s in the last row).

| Version | 0.5× | 1× | 5× | 5× | 0.5× | 0.5× | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before (`559ce1f`) | 198 | 62 | 0 | 0 | 0 | 0 | no progress after 60 s |
| rounds and elections back off | 198 | 328 | 19 | 0 | 0 | 0 | no progress after 60 s |
| timeouts, leases and admission follow the delay | 198 | 217 | 189 | 306 | 235 | 197 | recovers |
| leases of 16 round trips in place of 6 (`87d30f8`) | 200 | 374 | 200 | 416 | 209 | 205 | recovers; 1.000 executions per job |

My first guess was the mesh-wide traffic, and it was only half of the cause:

- Up to nine runners each had eight rounds in flight, and each round retransmitted to the whole view. Now only the oldest round retransmits, and the interval grows with its age.
- Candidates for leader were staggered by the *logarithm* of their rank, so one late heartbeat made half of the mesh start a round within 150 ms. Progress needs half of the members alive, so an early rank always is, and a linear stagger loses nothing.

After that, 85% of the messages were `Prepare`, `Promise`, `Accept` and `Accepted`:

- Timeouts were capped below the real round trip, so every request was sent several times. The cap is now 12 s, with a fast decay once the queue drains.
- Every waiting job renewed its lease each second, and leases still lapsed, which started takeovers and second executions (1.3 to 1.45 per job with real processes on three cores).
- Admission looked for congestion only when a job finished, and none did. It now looks at each submission, watches the barrier too, and also limits reads and takeovers. A device without a majority had answered every submission with an unlimited read.

## A thin channel

The same scenario with 24 devices on 600 messages a second still collapsed, within two seconds and at half load. Each device there submits one job in five seconds, so its estimate is always stale, and every new request went out seven times before its first reply.

| Change | Result at 24 devices |
| --- | --- |
| Fewer polls for views, growing backoff for candidates, a budget for lookups without a majority | still collapsed |
| No barrier rounds without a quorum; rounds are not pipelined through queues | still collapsed, but the queue drained at times |
| A request that *nobody* has answered waits six more timeouts; a runner counts as silent only after three of its usual gaps | 20 of 20 seeds recover |

The last idea mattered most. Loss hits receivers one at a time, so silence from all seven is delay. At 200 devices the phases now give 200, 396, 351, 356, 241 and 196 jobs/s.

The scenario's last step was wrong too: it read 2,800 IDs back through the thin channel, which takes more than the 60 s allowed even with no waste. It now demands that the queue has drained and every record has committed 60 s after the load, and only then widens the channel for the read-back.

## Starved workers

One run with photos, on a machine at a load average of several hundred, had taken 100 s to commit two saved jobs. I reproduced the kind with `taskset -c 12-14 ceres chaos retry-storm --nodes 60 --rate 100`: 60 workers on three cores. Admission allowed a backlog of 15 s measured in CPU time, and each job took 40 to 80 times its CPU time.

| Version | Saved jobs seen late | Time to drain |
| --- | --- | --- |
| before | 515 | 98 s |
| Expected run time is the smoothed elapsed time | 80 | 76 s |
| A slowdown factor per device, which also counts the run in progress, up to 64 | 2, 3 | 48, 52 s |
| The same up to 256, and a backlog of 8 s | 0, 0 | 32, 28 s |

Three later runs of the photo scenario passed. Elapsed time alone is too late: the whole backlog is admitted before the first slow job finishes.

## A burst broke P4 with no fault at all

Reading the admission code again, I noticed that it takes an unknown program to run for 20 ms. `ceres bench --nodes 5 --workers 1 --rate 600 --duration 500ms --warmup 0s --compute-time 2s-2s --adversarial --timeout 100s` then saved about 300 jobs of 2 s on five workers, and 41 of them missed the 60 s. No scenario had shown it, because each of them ran its program before the overload and kept its run time. A crew that tries a program on one small file and then submits the real batch does neither.

| Option | Why not |
| --- | --- |
| Assume 5 s for an unknown program | Refuses most of a burst of quick jobs, and does nothing for a known program whose inputs get harder |
| Refuse by the measured queueing delay | The burst is admitted before the first job ends |
| **Save at most four jobs per worker ahead of their run** | Chosen. It needs no estimate. Quick jobs commit without being saved first, so they do not notice. |

The same run then had no violation: 218 jobs committed and the others were refused. The simulator's `burst` scenario fails without the change.

My first version tied the permit to the position in the queue, and failed at 60 and 200 devices. A saved job that moved to another worker freed a permit, the next job was saved and moved too, and the receivers took them all, because their estimates were as wrong. Now a task keeps its permit until a worker has accepted it, and a worker without a free permit declines a job that may be saved.

A review found that the permits could starve a saved job. A worker gives each released permit to its own next job, so under a lasting flood it has none free, and its queue stays above 2 s too. A holder without workers could then never pass on a job that it had taken over. With two workers among seven simulated devices, a saved job missed the 60 s in 3 of 3 seeds after a worker's crash (jobs of 5 s), and in 6 of 6 after a pause of all workers (2 and 5 s). Such a holder now sends the job every 2 s whatever the queue, and each worker reserves one more permit for it. `TestSavedJobsCommitDuringAFlood` then passed with 12 seeds per case.

## Workers at five times their capacity

`ceres chaos retry-storm --nodes 7 --workers 1 --rate 200` on 8 cores, three alternating runs each.

| Version | Executions, % of the peak | Outcomes within 4 s, % of the peak | Drain |
| --- | --- | --- | --- |
| A queue of 8 s | 80, 80, 87 | 23, 25, 26 | 8.8 to 9.9 s |
| A queue of 1 s once it has stood for 2 s | (another count) | 60, 67, 81, 85 | 1.5 to 1.8 s |
| **A queue of 1.5 s while workers decline jobs** | 89, 90, 94 | 89, 91, 93 | 1.8 to 2.2 s |

The second row admits 8 s of work in its first two seconds. It also cut the flood below from 89 and 94% of the capacity to 63 and 72%, because one long job in the submitter's own queue closed the whole mesh to it.

Part of the missing goodput was a fault of the figure. It counted the 20 tiny probe jobs a second, which ran at the peak and were refused under overload. It also started with the load, so the jobs still running at the end were lost to it; with 1,000 workers on 32 cores that is a sixth of all jobs. The scenario now subtracts the probes (as the table does), and starts to count after a third of the phase.

## Slow workers at five times their capacity

960 processes on 48 machines of 4 cores, so that a job of 100 ms takes about 0.9 s; single runs. The peak was 1,146 jobs/s.

| Version | Executions on one machine, per s (24 at the peak) | Outcomes within 4 s in the mesh, per s |
| --- | --- | --- |
| As above | 20 | 47 |
| A job that three workers have declined is refused if the local queue is long | 22 | 157 |

Each device admitted one job a second to see whether a worker had become free. That job was declined and joined the local queue, and a device could run only 1.1 a second. The outcomes still arrive late: with such workers, three jobs ahead use up a client's 4 s.

## One device's flood

`ceres chaos flood --nodes 7 --workers 1` on 8 cores, with jobs of up to 4 s, three alternating runs each.

| Version | Flood, % of the capacity | Others' p50 | Others' p99 | Others refused |
| --- | --- | --- | --- | --- |
| Queues take turns by job; all queued work counts in admission | 81, 82, 100 | 0.97 to 1.21 s | a miss | 4.9 to 8.5% |
| **Queues share time; only a device's own jobs count** | 81, 85, 87 | 0.25 to 0.30 s | 3.4 to 4.9 s | 0 to 0.2% |

The p99 is one running job of the flood, which nothing preempts. One run of the old version failed the checker with a time limit: the machine needed more than 5 s for a nominal 4 s. The scenario's longest job is now 3 s.

## One busy submitter below capacity

The queue of 1.5 s was tuned on jobs of 100 ms. With jobs of 50 ms to 4 s it is less than two jobs, and those queue by chance. Five single-worker nodes on five cores, all jobs through one of them, three runs of 70 s each (not alternated):

| Version | Equal workers, 3.6 jobs/s: missed | Two interpreters, 2.2 jobs/s: missed | Their executions per job |
| --- | --- | --- | --- |
| A fixed 1.5 s; a slow worker costs a fixed 1 s | 14, 11, 11% | 4.8, 0.7, 5.0% | 1.14, 1.05, 1.11 |
| **At least six run times; a slow worker costs its expected run time** | 5.6, 0.8, 0.4% | 1.3, 2.6, 8.1% | 1.02, 1.06, 1.07 |

The first column shows the queue alone, since no worker is slow there. In the simulator, at 70% utilization, it cut the refusals from 14% to 3.6%. The penalty halved the interpreters' wasted runs (48 to 25), and did not reduce the misses. The flood now reaches 90 to 97% of the capacity against 71 to 89%, and the others' p50 rises from 0.2–0.3 s to 0.4–0.5 s (on another machine).

The audit pointed out what I had read past: 1.06 and 1.07 executions without a fault break P5. When every fast worker had over 2 s queued, an interpreter still took the job, ran into the time limit and passed it on. Now it leaves the job queued while a faster worker is known to be busy rather than paused. The same load, on 8-core machines: 1.000, 1.000 and 1.007 executions, and 0, 1.2 and 0% missed.

## What remains

Goodput at five times the load is 89% of the peak. A burst that arrives within one round trip is admitted whole, up to 4,096 jobs per device, because there is no signal yet. After an overload the limit needs a few seconds to open again.
