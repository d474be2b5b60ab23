# Checks that can fail

## Problem

A million random seeds were clean while restored backups forked a real mesh and a camp that moved in batches stopped the connected majority. An audit showed why. The checks exempted the cases, or the seeds never produced them:

| Gap | Effect |
| --- | --- |
| The whole fault phase counted as an outage | P4 was judged only after healing. |
| One rolled-back device per run | No fork could occur. With both fork checks removed, every test passed. |
| A majority was a majority of the latest view | A view that had shrunk to 3 of 20 devices was its own excuse. |
| Any destroyed or old disk turned off two invariants | That was 57% of the seeds. |
| A shard was exempt whenever C3 could not be met | That restates the implementation, not P1. |
| Any "shard blocked" answer restarted the deadline | The product excused its own stalls, in real runs too. |

## Decisions

**Count first.** A check calls `applyExemption` only where it would otherwise fail, and a search prints the share of seeds for each. That alone showed that the lost-disk switch, which was on in 57% of the seeds, decided `lost-write` in 0.1%. P1's own premise (half of a group has failed) replaced it with no new failure.

**An exemption must end.** A run that ended with a blocked shard used to pass. Now an operator runs `recover` with the devices that the mesh itself names, and the run must pass again without the exemption. Where a plain majority is there, only the mild step is allowed, and all safety checks stay on unless a disk is old. That split the old "blocked" 9% into shards that P4 excepts and shards that only wait for a command.

**Deadlines during faults.** Each second the simulator asks two questions of each saved job: could the devices that no fault affects right now commit it, and could those that have been free of faults for 60 s? Only two yeses let the deadline pass. The fault phase is shorter than 60 s, so this needed an episode that confines faults to a minority for 85 s. Three versions were wrong:

- Counting a paused device as present failed jobs that waited for its vote (2 in 12,000 seeds).
- Extending the deadline by only one poll when the stable devices were exempt failed a job one second after a flapping device had finally handed over its vote (1 in 30,000). The 60 s count from that moment. The exception is "no stable majority", where they count from 60 s earlier; otherwise every power cut would allow 120 s.
- A "blocked" answer after the deadline is no proof of a late commit while the shard really is blocked: the commit may have been in time and unobserved.

**The field.** Safety uses a lower bound: the most members that ran at once, falling by 10% a minute. Liveness uses an upper bound: all devices that ever joined. On the old membership code these two failed 45 of 1,000 seeds. I first let a clear majority of the field override `bare-majority` too. That failed about 1 in 3,000 seeds, in which newcomers had displaced absent members within seconds and those then returned unlisted: 8 of 12 devices were 6 of 10 members. The mild step resolves it, and it is counted under that exemption.

**Two histories.** Tracking both branches with all invariants would have doubled the simulator's state. The checks follow the first history; a device that installs a view of the second counts as unreachable, and only its answers, its stop and its list are judged. The first version restored images before the larger side had repaired, and so replaced whole groups with old disks, which nothing can detect.

**Real runs.** The harness records when each device ran. A blocked answer restarts a deadline only if half of the group in the receipt was stopped or cut off by that record. Trusting the devices that the answer names was rejected: after any churn some absent device can be named.

## Found with the wider faults

| Seeds | Finding | Fix |
| --- | --- | --- |
| 1 in 2,000 | Two members of a group were restored, admitted and restarted. The restart made them ordinary disks, and with a marked third member they covered an epoch without its write. A second outcome could follow. | The epoch of the admission is stored, and the copy counts for no earlier one. |
| 1 in 4,000 | The losing side of a fork sent its one reply and stopped. The reply was lost, so the larger side never reported the fork. | A device reports as soon as a message proves a fork. |
| 1 in 12,000 | A minority whose link was down 85% of the time was readmitted after each eviction, and kept retaking the majority of a group: 100 views and no commit in 60 s. | A device backs off from its third brief membership. |
| 1 in 15,000 | A crash needs a second witness, but each holder that took over the job started without the first: 12 runs on 5 devices in 60 s. | A holder keeps the report although its task has ended. |
| 1 in 20,000 | The only copy of an uncommitted output was unreadable, and holders of another architecture kept computing other bytes. | A worker stores its own `Done` only after another member has. |
| 1 in 40,000 | After a mild recovery, a source made a committed record uncommitted while a transfer was past the uncommitted ones. The receiver became a voter without it. | That voids the transfer. |
| 1 in 25,000, biased | The only fast worker once reported a queue of 23 minutes, which drained in 4 s. Nobody asked it again, and the others refused every new job. | A device with no unknown worker to probe asks one that seems too busy. |
| 1 in 25,000, biased | `recover` on a restored device met a higher promise of its own earlier process, took it for a clone and stepped down, so the command timed out. | A leader with an amendment goes on. |
| 1 in 100,000 | An outcome that was committed again after a recovery got another `Sequence`. Clients do not see that field, but its replicas differed. | A takeover keeps the stored one. |
| 1 in 300,000 | An unsaved job left the run queue because a large output waited for the uplink, and nothing put it back. It renewed its lease for ever. | The periodic check queues it again. |

"Biased" searches ran on a copy of the source with one group of probabilities raised: episodes, or recoveries and copies, or crashes on unequal workers. That raised the lost witness from 1 in 15,000 seeds to 1 in 1,000, so a fix could be confirmed in a minute.

## How often each exemption applies

The shares are of `search --seed 820000000 --seeds 26546`. The seeds use small groups and destroy devices far faster than field churn, so the shares say nothing about a real mesh.

- `no-majority`: 1.0%
- `no-field-majority`: 0.01%
- `deciders-stopped`: 0.1%
- `deciders-cut-off`: 0.4%
- `bare-majority`: 6.3%
- `no-worker`: 0.2%
- `shard-blocked`: 6.2%
- `bare-group-majority`: 0.8%
- `no-address`: 0
- `group-failed`, `input-lost`, `output-lost`: 0.2%, 0.03%, 0.06%
- `unsaved-payload-lost`: 0.03%
- `irreproducible-output`: 0
- `given-up`: 0.3%
- `forked`: 4.5%
- `forked-rerun`: under 0.01%
- `forked-ballot`: under 0.02%

After the three `withdrawn-` exemptions were added, `search --seed 9310001 --seeds 9472` gave 8.7% for `shard-blocked`, 2.8% for `bare-group-majority`, 5.9% for `bare-majority`, 4.2% for `forked`, and at most 0.6% for each other one.
