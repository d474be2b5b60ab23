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

So no whole control is deleted. Each covers another bottleneck, and in most other workloads its removal leaves the figures identical.

## Wrong guesses

- **The rate limit replaces the concurrency limit.** On backhauls it does: 180, 104 and 108 jobs/s without the latter. Their queues hold 100 ms. The shared queue of `saturation` holds 8 s, and the reports to the leader and its signal wait in it too.
- **Three seeds decide.** Without the barrier signal, the first eight seeds of thin `saturation` pass, and all 12 of the wide one.
- **The reservation of the queue's end is redundant.** With 24 devices it is within the noise of 12 seeds, so I deleted it. With 48, that cost 1 to 2% of the goodput on every seed, and I restored it.

## A worker that reaches only the submitter

It answered the submitter's polls, so the submitter waited, but it never got a lease. With 7 devices and about 90 jobs of 500 ms, 1 to 22 had no outcome after 5 s, in 198 of 200 seeds. Now a worker returns a dispatched job if a majority of the group has not answered within four timeouts, and at least 750 ms. No job misses in 200 seeds.

Each job that is sent there still loses a second. My first version also made the submitter skip the worker for 3 s. I dropped that without measuring it: if the group is unreachable and the worker is not, one job would make the submitter skip healthy workers.

## The parts of each control

A second ablation, at `404e121`, removed each rule within the controls. Figures are means of outcomes in time / least served device, over 4 to 6 seeds, with `--tune ShardCount=16`. Unless a row says otherwise, the workload is `unequal-workers` with 24 devices at `--rate 24`, and it gives 99.9/83 with all rules. Every rule of the workers also ran in `shared-cores` at rates 6.5 and 4, `unequal-workers` at 45, and `retry-storm`.

| Removed | Without it | Decision |
| --- | --- | --- |
| A queue estimate for dispatched jobs that omits own jobs | 99.9/83; with 48 devices 99.7/82 against 99.5/84 | **Deleted** |
| Ending the decline window when a worker accepts | 99.8/84; with 48 devices 99.8/79 | **Deleted** |
| Both | 100.0/82; with 48 devices 99.8/82; with variable run times 96/66 against 94/64 | |
| Dropping a late job for a long run queue alone | Identical in seven workloads of eight, and within the noise in the other | **Deleted** |
| Queue wait | 91/82, and `retry-storm` does not recover | Kept |
| Its shorter form after a decline by an overloaded worker | 94/84; p99 after `retry-storm` 4.1 s against 1.4 s | Kept |
| Its longer form for long jobs | `retry-storm` misses 8.6% at the capacity, against 0 | Kept |
| Refusing without a dispatch for 1 s after a decline | The same goodput, with 8 to 22% more simulator events | Kept |
| Refusing on a device without workers while others are busy | 75/27 | Kept |
| Counting such a device as overloaded after a fair-share decline | 94/68 | Kept |
| Its count of tasks as a queue | Of 4,000 jobs in 2 s, 3,900 are refused after over 1 s, against 520; 4.5 times the messages | Kept |
| Refusing a job that would be late | 98/63 | Kept |
| Dropping a job that has become late | 99.5/83; with variable run times 78/59 against 94/64 | Kept |
| The reservation of the queue's end | With 48 devices 98.9/80 against 99.5/84 | Kept |
| Fair share | 84/24 | Kept |
| The pause | `shared-cores` at rate 4: 17/18 against 99/84 | Kept |
| The slowdown of finished runs | No change; on a host without a run queue, `shared-cores` gives 37/37 against 91/60 | Kept |
| The slowdown of runs in progress | No change; there 88/50, and 0/0 without both | Kept |
| The concurrency limit of reads, or of takeovers | No change in 200 seeds of thin `saturation`, which has no reading clients and no deaths | Kept; not measured where they apply |

Four of the kept rules looked redundant in the standard workloads. Those have run times within 10% of their mean, and a host that reports its run queue, which only Linux does. "Variable" is uniform from 5 to 195% of the mean.

## Collapse of a deep shared queue

Thin `saturation` failed 3 of 400 seeds, and in 42 it had a phase of 20 s with under 0.5 commits a second. A count of messages by type showed a cycle. The queue grows until devices lose the majority. They then refuse everything and measure nothing, so after 10 s their concurrency limits were lifted. When the majority returned, they admitted a burst, whose renewals filled the queue again.

| Version | Seeds | Failed | Collapsed | Jobs/s in the two phases at five times the capacity of 10 |
| --- | --- | --- | --- | --- |
| Before | 400 | 3 | 42 | 6.1, 7.0 |
| At a limit of 1, wait four queueing delays between jobs | 300 | 0 | 34 | 5.9, 6.9 |
| The same with ten | 300 | 42 | 32 | 5.4, 6.3 |
| Keep the limit while the leader has one | 300 | 1 | 30 | 6.1, 7.1 |
| Never lift the limit | 300 | 0 | 17 | 6.3, 7.4 |
| The leader's backoff cuts the limit | 400 | 0 | 27 | 6.8, 7.4 |
| That, and never lift it | 300 | 0 | 2 | 7.3, 8.0 |
| **That, and lift it after 30 s** | 300 | 0 | 2 | 7.3, 8.0 |

I expected the floor of one job per device to be the cause, and the wait between jobs to be the fix. The chosen version passes seeds 1 to 1,000. Its cost: for 30 s after a congestion, a device's limit grows only by one per finished job.

## Outputs behind a backhaul

Each worker judged its outputs by its own uplink. Fourteen behind one backhaul then saved more jobs than it carried in 60 s. Each step below followed the trace of a failing seed of `TestAdmissionBoundsTheOutputsOnABackhaul`.

| Rule added | Failing seeds |
| --- | --- |
| After a late output, one saved job at a time | 1 of 40 |
| One small output does not reset the expected size | 1 of 150 |
| The limit also applies to saved jobs that other devices send | 2 of 210, both at the onset |
| Two saved jobs until a recent output has been on time | 0 of 210 |

## What remains

- A quarter of the large inputs time out where they should be refused at once.
- Thin `saturation` still collapses for one phase in about 1 of 150 seeds. In the first ablation it failed in up to 4 of 60 seeds with all controls, so the rows with 3 or 4 failures of 24 are weak evidence.
- No worker knows how many others share its backhaul. Enough of them exceed 60 s even with one saved output each.
- If a slow device's runs take 3.5 s of a client's 4 s (`unequal-workers`, 24 devices, `--rate 12`), the figures are 86/28.
- On backhauls, two seeds of three fall to a third of the capacity of 270 jobs/s after the onset.
