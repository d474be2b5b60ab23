# The baseline

Commit `d6079e6907b944f90b68f7fabf1a6299270da84a` is the whole protocol with the three faster paths switched off. A job takes a lease, writes `Saved`, waits for a barrier, takes a second lease, runs, writes `Done` and waits for a second barrier. Later versions are timed against it; docs/performance.md has the comparison.

## First figures

Three runs each, on a 32-core virtual machine whose host was busy. The spread at 5 processes follows the time that the host withheld the CPUs (88, 142 and 387 core-seconds).

| Processes | `ceres bench` flags | Result |
| --- | --- | --- |
| 5 | `--concurrency 1024 --duration 6s --input-size 1024`, 16 cores, real disk | 7,460 / 5,897 / 1,382 jobs/s |
| 100 | `--emulate-link field --churn 0.1 --rate 100 --duration 8s`, RAM disk | p50 645 / 683 / 757 ms, p99 904 / 943 / 1,050 ms |
| 1,000 | `--rate 300 --duration 10s`, no link emulation, one shared disk, one run, load average above 100 | p50 162 ms, p99 624 ms, ready in 24.7 s |

No run had a violation or a miss.

## What it showed

In the simulated headline load the baseline has p50 844 ms and misses 2.6% of the jobs. I had expected the round trips (about 13) but not the misses. The busiest submitter sends 32 jobs a second with 8.5 KB of input on average, and `Saved` copies each input seven times: 15 Mbit/s of a 20 Mbit/s uplink before any retransmission. The misses are about the share of the busiest one or two submitters. That made the first faster path a matter of bandwidth, not only of latency.

## The other targets at that commit

| Target | Measured |
| --- | --- |
| T2 | 8,197, 8,025, 8,567 jobs/s |
| T3 | 314, 315, 314 ms |
| T4 | 13 to 17 ms |
| T6 | 3.0, 3.0, 3.1 s |
| T7 | P4 violated in every run |
| T8 | None; not comparable; at most 0.15%; 5.5 to 6.8 s |
| T10 | 1.000; 1.001 |
| T13 | 83 MiB at most under T1 |
| T14 | 74 messages |
| T15 | 9.5, 9.6, 10.0 ms |
| T16 | 100% |
| T17 | 21, 20, 20 s |
