# Where the time goes

The question for separate machines: on one 32-core machine, 1,000 processes keep three quarters of the cores busy, so a job's wait for the protocol cannot be told from its wait for a core. With cores to spare and real disks, how far is the main job from its limit, what are the slowest jobs waiting for, and what fails first when the rate and the skew rise?

## Method

`ceres bench` prints every row below; [testing.md](../docs/testing.md#separate-machines) has the commands. The build is `e03c168f`, with 1,000 processes on field links under field churn. *One machine* has 32 cores and a RAM disk, and its column is three runs of 30 s. The *50 machines* have 4 cores and real disks, and were taken as they came: their hosts withheld 8 to 20% of the cores, and their tunnels use more. Each of their columns is one run. A job is one request, so a phase has its median and its p99, not a time at which machines finish.

**The limit** of a small job is 118 ms: two round trips of 50 ms, about 16 ms for the jitter of the replies that it must wait for, a run of 1 ms, and a sync. A real program adds its run, whose median is 25 ms. The limit of the rate is the cores over 4 ms of CPU time per job, which is the register's 35 datagrams at 0.11 ms: 8,000 jobs/s on one machine and 50,000 on the 50.

## The table

| Times in ms; p50/p99 | Headline, one machine | Headline, 50 machines | 8,000 jobs/s | 20,000 jobs/s | One hot submitter | Real programs, 42 jobs/s | Their burst, 2,000 jobs/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Whole job** | 137/265, 145/413, 135/244 | 158/393 | 300/833 | 989/missed | 158/1,209 | 375/691 | 1,351/4,907 |
| Limit | 118 | 118 | 118 | 118 | 118 | 143 | 143 |
| p99 over the limit | 2.1 to 3.5 | 3.3 | 7 | | 10 | 4.8 | 34 |
| Missed | 0 | 0 | 1 job | 11% | 0 | 0 | 3% |
| Before the node's timer: client, lookups | 1/30 | 2/33 | 8/91 | 18/232 | 2/34 | **194/421** | 247/1,735 |
| Waiting for the lease window | 0/0 | 0/0 | 0/0 | 0/8 | **0/975** | 0/0 | 0/4 |
| On another worker | 0/0 | 0/0 | 0/0 | 0/1,334 | 0/220 | 0/289 | **455/3,834** |
| Lease | 57/93 | 61/122 | 78/232 | 130/726 | 62/106 | 60/87 | 64/285 |
| Queue; run | 0/0; 1/16 | 0/1; 1/18 | 0/50; 4/83 | 0/208; 7/262 | 0/32; 1/39 | 0/0; 25/216 | 0/654; 0/831 |
| Write to a majority | 56/92 | 63/123 | 93/222 | 136/562 | 63/110 | 68/108 | 0/416 |
| The other members, or marks on them | 3/39 | **14/166** | 58/306 | 180/1,742 | 10/108 | 10/96 | 0/764 |
| The poll, after all else | **16/86** | 5/57 | 0/262 | 270/1,115 | 6/55 | 0/93 | 0/1,060 |
| **Largest cause in the slowest 1%** | Poll: 84, 57, 79% | Other members 56%, lease 14%, write 12% | Poll 32%, other members 24% | No single one | Lease window 99% | Lookups 57%, run 35% | Other worker 80% |
| A node's time: computing in user mode | 1.4% | 2.2% | 4.0% | 4.6% | 2.7% | 0.5% | 2.3% |
| In the kernel, mostly sockets and wake-ups | 1.0% | 1.7% | 2.8% | 2.9% | 2.2% | 0.5% | 1.7% |
| In executors | 0.07% | 0.15% | 0.24% | 0.4% | 0.1% | 1.2% | 5.3% |
| With a sync in progress | 0.3% | 14% | 51% | 51% | 17% | 1.6% | 20% |
| Sending, of 20 Mbit/s | 0.6% | 0.9% | 3.1% | 3.6% | 1.3% | 0.2% | 7% |
| Runnable without a core, all threads | 10% | 13% | 87% | 108% | 20% | 2% | 55% |
| Cores: user, kernel, idle, stolen, % | 46, 33, 22, 0 | 12, 24, 46, 17 | 24, 42, 19, 15 | 29, 42, 15, 14 | 16, 33, 38, 13 | 8, 7, 78, 8 | 35, 27, 27, 10 |
| CPU time; datagrams per job | 12.0; 75 | 19.9; 94 | 8.9; 89 | 4.6; 42 | 12.6; 78 | 513; 655 | 78; 263 |
| Machines' p99: half, 90%, last | | 321, 414, 1,202 | 645, 1,018, 1,221 | | 245, 318, 1,308 | 624, 950, 2,040 | |
| Machines ready: half, 90%, last, s | 28 to 31 | 25.1, 25.3, 25.4 | 25.7, 26.1, 27.1 | 26.2, 26.4, 28.2 | 27.1, 27.3, 27.7 | 23.6, 25.0, 25.4 | 27.4, 28.2, 28.4 |

For the rest of its time a node waits for a datagram. The one machine's phases are those of its third run. The hot submitter is `--zipf 0.95 --rate 4000`, and real programs are `--program mixed`, without their photos (666/1,315 ms, and 3,857/11,885 in the burst). A job on another worker reports one phase, so the burst's medians of 0 mean that most jobs moved.

**Controls.** `83571f4` gave 141/330, 142/334 and 133/240 alternately on the one machine, and 157/315 between two runs of this build on the 50. The first of those two gave 183/541, with 20% of the cores stolen. With `--unequal` it gave 150/305, so the hosts were a worse fault than the emulated one. At 40,000 jobs/s the drivers did not finish within their 98 s, and left no record.

## Why the last ones were last

- **One machine: the poll.** It needs 107 of 115 replies through one process, and every process here is often runnable without a core. On separate machines it is the cause of only 9% of the tail. So I expect this p99 to fall with the CPU time per job.
- **50 machines: slower machines, and waiting for them.** Five machines lost 35% of their cores to their hosts. They sent 10% of the jobs, and had 60% of the slowest. The others then wait for those members: a write needs all seven, or marks. Marks cost 18 messages a job here, against 4 in the simulator, and a job takes 16 syncs instead of the register's 7. So a slow member adds load.
- **The hot submitter: its lease window.** It gets about 450 jobs a second. The window holds 79 such jobs, so at 160 ms each it passes about 490, of the 750 that its link could carry (calculated). The same rate on a quiet mesh of 30, where a job takes 120 ms, did not wait.
- **Real programs: coordination.** Before its lease, each sheet and route looks up its answers or closures by a barrier round. That is 194 ms, and 430 of the 655 datagrams.
- **Their burst: jobs that moved to another worker,** while 27% of the cores are idle. That worker's phases are not reported, so this is not traced further. Outputs as large as their inputs also make `Accept` 46 KB a job.

## What to change, in order

1. Check a lookup's freshness beside the lease, with the job's own poll.
2. Load programs faster ([executor-start.md](executor-start.md)), and run them faster.
3. Fewer and cheaper datagrams. At 20,000 jobs/s the mesh already drops second copies and polls, and a job costs 4.6 ms, so the floor is in reach when wake-ups are shared.
4. Size the lease window by the measured time of a job, and have marks cost less than the job that they serve.

## After the first two changes

Real programs at `4d0a858e`, with [lookups by poll](lookup-by-poll.md) and the faster executor, `tally` and `triage`. These are three runs of 30 s on the one machine, in eight sites behind 10 Mbit/s, so they are not the setting of the column above. [performance.md](../docs/performance.md#programs) compares them with `83571f4`.

| ms; p50/p99 | First run | Second | Third |
| --- | --- | --- | --- |
| **Whole job**; its limit is 129 | 229/466 | 225/707 | 227/412 |
| Client and lookups | 83/253 | 15/271 | 88/243 |
| Lease | 57/131 | 57/167 | 57/87 |
| Run | 11/33 | 12/37 | 11/35 |
| Write; the other members | 64/150; 8/97 | 64/202; 10/109 | 63/120; 8/78 |
| Largest cause in the slowest 1%, 12 jobs | Lookups 50% | Lookups 58% | Other worker 42%, lookups 33% |
| Machine: user, kernel, idle | 23, 14, 62% | 22, 14, 64% | 25, 14, 62% |

A node computes for 1.2% of its time, syncs for 0.07%, and sends 0.04 Mbit/s. So the jobs mostly wait, and what stands in the way is coordination: about half of them still make a lookup before their lease. That makes the median 25 ms *slower* than at `83571f4`, which has no closures, although the executors need half the CPU time. The lookup has to overlap the lease.

With `--history 30000`, neither build gave a result. `83571f4` was not ready after 195 s in three runs. `5ae34994` had not finished after 330 s in three, and kept 28 cores busy against 22. At 64 processes both were ready, after 24 and 36 s. I did not trace it.

## A wrong guess, and a broken check

I expected the register's round trips to dominate the tail. At the median, the lease and the write take 113 ms on one machine and 124 on the 50.

The real programs' runs reported half of their jobs as wrong results. The driver's expected route lacked the member `closures_version`, which a node adds, and its only test ran the module without a node. So the routes of those two runs are unchecked. `TestBenchRunsTheMixedPrograms` now runs them through one.
