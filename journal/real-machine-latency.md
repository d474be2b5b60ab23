# Latency on real machines

With [polls and witnessed marks](sampled-polls.md), the simulator gave a p99 of 145 ms, and 50 machines 192 to 214. With unequal devices that all submit they gave 291, and 4,000 processes 314.

## Finding the causes

Each task now times its phases, and `ceres bench` prints those of the slowest 1%. A temporary build also logged every reply of each write above 178 ms. Reading about a hundred such lines per run found more than the means did.

| Headline load, jobs above 180 ms, by their longest excess | Share of all jobs |
| --- | --- |
| Stragglers | 0.66% |
| A new ballot after the interval ended | 0.09% |
| Lease | 0.05% |
| Poll | 0.03% |
| Everything else | 0.07% |

The largest factor was not in Ceres. Some hosts withheld 25 to 60% of a machine's CPU time. One build gave 142/232 ms on 50 machines as they came, and 136/191 and 137/174 on the 50 of 67 that were quickest in a two-second probe. Such a machine is 2% of the submitters, so no protocol can hide it at p99.

## Changes

Simulated, 1,000 devices, 20 s, two or three seeds. Each row adds to those above it.

| Change | Equal devices: above 180 ms | Unequal: p99 | Unequal: above 180 ms |
| --- | --- | --- | --- |
| Before | 0.80–0.90% | 225–251 ms | 3.5–5.1% |
| A job's messages and answer pass the fences | 0.69–0.85% | 196–203 ms | 3.0–3.2% |
| The reply to a probe is no round-trip sample | 0.47–0.73% | 195–201 ms | 2.7–2.8% |
| Mark one of two silent members early; judge jitter by the ballot's own replies | 0.55–0.56% | 194–195 ms | 2.4–2.7% |

**Fences.** Each view held all output of a device for three syncs. On a disk that takes 60 ms that is a fifth of the time, although such a device stores no job. The earlier model hid this, because its slow devices did not submit. A promise, an `Accept` or a poll reply speaks only for the running process, so none needs the view on disk.

**Probes.** A promise that answered the probe was timed from the first `Prepare`. One lost datagram therefore raised the timeout from 75 to about 100 ms, which switched off the early marks for the next few jobs.

The remaining changes were measured only on machines, in single runs of 16 to 30 s. Their noise is about as large as a small gain, so the second row's changes are not separated.

| Change | Before | After |
| --- | --- | --- |
| Derive groups and layout from the previous view (4,020 processes on 67 machines, with the next row) | 145/427 ms; 39% of the CPU time; 2.0–2.9 ms per view | 143/312 ms; 9%; 0.47–0.89 ms |
| Poll slow members too, repeat a late poll request, 12 witnesses instead of 16, polls 20 instead of 25 ms apart (unequal) | 143/248 ms; 14.5 ms for the poll; 11.5 witness datagrams | 138/245 ms; 10.1 ms; 8.7 |
| Mark a member that has promised without waiting for the poll, with the shorter header and quieter machines (unequal) | 138/245 ms | 134/210 ms |
| No second copies above 10 jobs/s per member (20,000 jobs/s on 100 machines) | 178/1,862 ms; 85 datagrams; 8.6 KB | 147/297 ms; 51; 4.2 KB |

Every device installs a view at the same moment, so 40 processes on four cores stalled together for tens of milliseconds each second. A phone pays the same time alone, on a slower core.

## What each part costs

Datagrams per headline job on 50 machines, before the shorter header:

| Part | Datagrams | Bytes, without headers |
| --- | --- | --- |
| The register | 35 | 3,030 |
| Second copies of `Accept` and `Accepted` | 14 | 1,850 |
| Polls | 13 | 270 |
| Witnesses | 7 | 200 |
| Heartbeats and views | 3.5 | 1,330 |

Without the copies, 13% of the jobs lose one of 14 datagrams and take a third round trip. Over half of the witness traffic is for a lost `Prepare` or `Promise`, which cannot be told from a death in time. The first three rows alone exceed 50 datagrams, so that figure and a p99 of 180 ms exclude each other in this design.

## Not built

- **Carrying a ballot into the next interval**, with majorities of both groups, would remove 0.1% of slow jobs, and add a safety rule.
- **Marking both of two silent members early** would let a side that can only send block a tenth of the shards (calculated for 40% of the devices).
- **Sending `Promise` twice** would add 7 datagrams to save 2.

## Against the previous release

`c8d9b32` alternated with `53b4c6b`, which had only the new flags of `ceres bench` added. [performance.md](../docs/performance.md#the-main-job) has the method. Values are p50/p99 in ms.

| Case | `53b4c6b` | `c8d9b32` |
| --- | --- | --- |
| Headline | 236/482, 233/475, 236/477 | 136/202, 133/166, 137/195 |
| Its CPU ms, datagrams and KB per job | 10.0–10.5, 52, 8.2–8.4 | 11.8–12.8, 76–80, 8.5–9.3 |
| Unequal devices | 275/803, 297/822, 301/835 | 136/246, 135/219, 137/230 |
| 4,000 processes | 269/704, 268/716, 265/703 | 134/190, 135/198, 135/190 |
| 20,000 jobs/s | 341/844, 325/827, 301/787 | 148/271, 149/274, 154/304 |
| Jobs of 20 to 200 ms | 281/758, 280/746, 288/774 | 243/560, 247/582, 241/559 |
| `tally` | 230/10,001, 228/4,262, 231/5,772; 0.5–1.5% missed | 187/375, 184/361, 185/361 |

One further run of the computing jobs lost a machine and has no result. An earlier set of faster machines gave 215/448 for them. With `tally`, the old build's overloaded nodes refused some of the final reads, so its checker could not confirm every saved job.

After the short trials I expected the headline and unequal cases to meet their targets, and in two of three full runs neither did. The headline run that met its target had the least stolen CPU time on its worst machine: 19%, against 25 and 34%.
