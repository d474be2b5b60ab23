# One admission policy, and which of its limits are needed

## The problem

Seven controls had been added one overload at a time: queue wait, deadline, fair share, save permits, upload backlog, a device's concurrency limit and the leader's rate limit. All gave the same 429. I expected some to be redundant, above all the concurrency limit, which is older than the rate limit and has the same purpose.

`scheduler/admission.go` now refuses for all of them and returns a `model.RefusalReason`. The estimates stay with their state in the other files. The move changed no decision: four overload scenarios kept their trace hashes.

## Ablation

Each row removes one control, or one part of it, in a scratch build. Each ran in all eight workloads, on seeds 1 to 3 unless more are given. Only the figures of `saturation` include `5bafb8a`, which starts a rate limit for any long queue.

| Workload | Size | Figure |
| --- | --- | --- |
| `shared-cores` | 24 devices, `--rate 6.5`, 138 s | Outcomes in time, % of the capacity / least served device, % of the mean |
| `unequal-workers` | 24 devices, `--rate 24`, 37 s | The same |
| `retry-storm` | 24 devices, `--rate 48`, 20 s | p99 from 5 s after the storm |
| `burst` | 12 devices, `--rate 100` | The checks |
| Inputs | 300 inputs of 2 MiB in 60 s, through one of 7 devices that has no worker | Requests that time out |
| Thin `saturation` | 24 devices, `--rate 10`, 20 s | The checks |
| Wide `saturation` | 48 devices, `--rate 100`, 15 s | The checks |
| Backhauls | 64 devices, 1 Mbit/s, 2,700 jobs/s | Jobs/s from 5 to 15 s after the onset |

| Removed | Workload that shows it | With | Without |
| --- | --- | --- | --- |
| Queue wait | `unequal-workers` | 99/86, 99/86, 101/81 | 0/0 three times |
| Deadline | `shared-cores` | 99/73, 98/53, 98/62 | 1/0 three times |
| Only its pause of a late worker | `shared-cores` | The same | 88/68, 93/69, 90/53 |
| Fair share | `unequal-workers` | 99/86, 99/86, 101/81 | 86/33, 83/34, 87/28 |
| | `retry-storm` | 1.3, 1.4, 1.3 s | 4.5, 3.9, 3.5 s |
| Only its reservation of the queue's end | `unequal-workers` with 48 devices | 99.7/83, 100.1/82, 100.0/82 | 98.6/86, 98.8/84, 98.2/81 |
| Save permits | `burst` | 3 pass | 3 fail |
| Upload backlog | Inputs | 79, 74, 69 | 300, 275, 277 |
| Concurrency limit | Thin `saturation`, 24 seeds | 0 fail | 23 fail |
| | Wide `saturation`, 12 seeds | 0 fail | 3 fail |
| Only its signal from round trips | Thin `saturation`, 24 seeds | 0 fail | 16 fail |
| Only its signal from barriers | Thin `saturation`, 24 seeds | 0 fail | 4 fail |
| Rate limit | Backhauls | 185, 88, 97 | 46, 71, 52 |
| | Thin `saturation`, 24 seeds | 0 fail | 3 fail |
| Only its refusal after a `Prepare` has timed out | Backhauls | 185, 88, 97 | 36, 24, 23 |

So no control is deleted. Each covers another bottleneck, and in most other workloads its removal leaves the figures identical.

## Wrong guesses

- **The rate limit replaces the concurrency limit.** On backhauls it does: 180, 104 and 108 jobs/s without the latter. Their queues hold 100 ms. The shared queue of `saturation` holds 8 s, and the reports to the leader and its signal wait in it too.
- **Three seeds decide.** Without the barrier signal, the first eight seeds of thin `saturation` pass, and all 12 of the wide one.
- **The reservation of the queue's end is redundant.** With 24 devices it is within the noise of 12 seeds, so I deleted it. With 48, that cost 1 to 2% of the goodput on every seed, and I restored it.

## A worker that reaches only the submitter

It answered the submitter's polls, so the submitter waited, but it never got a lease. With 7 devices and about 90 jobs of 500 ms, 1 to 22 had no outcome after 5 s, in 198 of 200 seeds. Now a worker returns a dispatched job if a majority of the group has not answered within four timeouts, and at least 750 ms. No job misses in 200 seeds.

Each job that is sent there still loses a second. My first version also made the submitter skip the worker for 3 s. I dropped that without measuring it: if the group is unreachable and the worker is not, one job would make the submitter skip healthy workers.

## What remains

- A quarter of the large inputs time out where they should be refused at once.
- Thin `saturation` commits under 0.5 of 10 jobs/s for 20 s or more in 12 of 24 seeds. A later build with all controls did not recover in 4 of 60, so the rows with 3 or 4 failures of 24 are weak evidence.
- On backhauls, two seeds of three fall to a third of the capacity of 270 jobs/s after the onset.
