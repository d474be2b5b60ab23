# One memory budget for a node and its executors

## How I knew

Each executor had a cap of 256 MiB, and their sum had none. With four workers, 24 new modules of 900 KB took the node and its executors to 477 MiB of proportional set size, and 16 jobs of endless recursion to 530 MiB. The node alone may take 256 MiB under load.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Divide the RAM into smaller caps | The cap decides outcomes, so it must be the same on every device. |
| Reserve the whole cap for each executor | A device of 512 MB would run one job at a time, although `tally` needs 38 MiB. |
| A smaller `RLIMIT_DATA` first, and the full cap after a death | Exact, but Linux only, and blind to the node's own size and to idle executors. |
| Small reservations, samples, and a repetition with the full reservation | Chosen. Ordinary work waits instead of dying, and the work that is killed is that which exceeded its reservation. |

The bound of 96 MiB per worker applies on large devices too, because a phone's total RAM says little about what is free. Its price is that several jobs with very deep stacks may each run twice where they would have fitted. A test that imitates a small device only by its four workers meets this bound, not that of the RAM.

## Results

Peak in MiB, one run each, with the first version, which sampled every 10 ms. The limits were imitated cgroup files, so the kernel enforced nothing. Every job committed. The node itself was nearly idle.

| Workers | Limit | New modules | Recursion |
| --- | --- | --- | --- |
| 4, before | none | 477 | 530 |
| 4 | none | 410 | 423 |
| 8 | 64 GiB | 432 | 863 |
| 8 | 512 MiB | 377 | 429 |
| 8 | 320 MiB | 241 | 296 |

## When to sample

I expected a 10 ms timer around each call to be free, because a small job stops it before it fires. `BenchmarkBackToBack` on one core, median and range of nine alternating runs, in µs of CPU time per job:

| Version | Node | Executor |
| --- | --- | --- |
| No budget or confinement | 14.2 (12.3 to 15.0) | 23.3 (20.2 to 25.9) |
| A timer per call | 18.7 (17.4 to 20.8) | 23.8 (22.4 to 25.8) |
| The watchdog's timer, at an interval that follows the free memory | 15.1 (14.1 to 16.5) | 25.4 (23.4 to 28.7) |

The last two rows include seccomp. I did not separate what remains from the machine's noise.
