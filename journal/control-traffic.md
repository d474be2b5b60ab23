# Datagrams of an ordinary hour

At 1,000 devices, 42 jobs/s and field churn, the target is 250 datagrams and 30 KB per job, with a p99 of 250 ms. A prototype with polls had sent 563 on 50 machines, where the simulator predicted 283.

## The missing half

| Guess | Finding |
| --- | --- |
| Datagrams that are no messages, which the simulator does not count | Wrong. `ceres_datagrams_sent_by_content_total` shows 4 per job: 1.5 handshakes, 1.4 fragments (the joiners' snapshots), 1.0 path probes and 0.1 status reports. They are 11% of the bytes. |
| The window includes the handover after forming | Wrong on one machine: 15 to 17 per job, where 100 joins a minute alone account for 16. |
| Devices that lack CPU time, as on about 8 of those machines | Partly. A late poll or mark falls back to a barrier round, which costs about 1,500 datagrams. Simulated unequal devices raise 230 to 265. With 16% of 300 real processes stopped for a third of the time, 149 became 173. |
| Kept copies accumulate | Right, but only in long runs: handover took 13 per job in the first minute, 33 over ten and 53 over thirty. |

The gap was not reproduced. On one machine, 1,000 real processes sent 237 to 256 before any change here, and the simulator counted 230. Eight fallback rounds a second would explain the 563, but that run had no counters by type.

| Per job, real processes, after the changes | Datagrams |
| --- | --- |
| Rounds: a heartbeat and an accept round for each view | 96–102 |
| Polls, with their requests and results | 59–62 |
| Register, with 14 second copies | 49 |
| Handover | 10–12 |
| Catch-up | 8–9 |
| Witnesses | 4 |
| Congestion reports, joins and view transfers | 5 |
| No message | 4 |

## Changes

`ceres-sim run headline --rate 42 --duration 10m`, seed 1, messages per job. Each row includes those above it. The totals also vary by about 3 with the number of joins and rounds.

| After | Affected messages | Own gain | Total |
| --- | --- | --- | --- |
| (start) | | | 251.5 |
| A kept copy is not offered again to members that have approved it | Handover: 33.3 → 19.9 | 13.4 | 239.6 |
| Nor to the members that were in the group with its holder | Handover: 19.9 → 7.7 | 12.2 | |
| A holder that missed a `Confirm` asks one member, and takes over only without an answer | Register, poll requests and results: 55.5 → 54.4 | 1.1 | 227.4 |

A group changes 1.4 times a minute, and each change made every former holder ask all seven members. A one-minute benchmark hides that, because most shards are still empty and an empty copy is dropped. Over 30 minutes the total falls from 272 to 226, and handover from 53 to 10. The p99 is 214 ms throughout. C4 is unchanged: skipped members count only toward keeping a copy.

Real processes, `ceres bench --headline --rate 42 --data-dir /dev/shm --json`, on an otherwise idle machine with 32 cores, alternated. No run had a miss or a violation.

| | Before | After |
| --- | --- | --- |
| Datagrams per job | 246, 237, 256 | 244, 236, 234 |
| Of those, handover | 16.1, 14.8, 16.8 | 12.2, 10.3, 10.9 |
| KB per job | 25.6, 24.7, 26.5 | 25.6, 24.8, 24.7 |
| p50/p99, ms | 176/252, 172/242, 173/263 | 174/250, 170/235, 173/237 |
| Slowest job, s | 0.4, 0.6, 0.9 | 3.2, 3.4, 3.3 |

Only the 5 datagrams of handover and the 1 of `Confirm` are gains there; the rest is the spread between runs.

The slowest jobs looked like a regression. Their time is that of a lease whose holder has died, and the simulator shows such jobs before the changes too. In 40 seeds of the headline load on 200 devices (41 after), 1.2 ± 0.2 of 16,000 jobs took over 3 s before and 1.6 ± 0.2 after, which does not separate the two. The share above 180 ms was 0.57% on both sides. Four seeds at 1,000 devices gave 0.44–0.60% before and 0.47–0.87% after, and with unequal devices 2.3–2.9% and 2.4–3.0%.

## What lost

Simulated for 60 s, unless calculated.

| Option | Gain per job | Reason |
| --- | --- | --- |
| A view at most every 2 s | 19 | Repair's p99 rises from 4.9 to 5.9 s, against a target of 6 s. An earlier design gained under 1%, because it marked dead members with rounds. |
| The accept round asks 60% of the view plus two subtrees, as a barrier does, and the other relays forward the change with the decision | 13 | Fewer acceptors leave more members without enough witnesses, and their marks block shards in a partition. That cost was not measured, and the target holds without it. |
| View changes that fit one datagram | 0 | They already do: a round's request averages 190 bytes. |
| No repeated `Prepare` beside a redundant `Accept` | 0.2, calculated | Its missing reply is what starts the witnesses early. |
| No second copies on links without loss | 0 on field links | Meshes with sites or a short round trip already send no second `Accept`. |

The headline load takes 72 messages per job against a target of 50: 35 for the register, 14 second copies, 15 for polls, 4 for witnesses, 3 for rounds and 1 for the rest. Control traffic cannot close that gap. Without the copies, 13% of the jobs would lose an `Accept` or its reply, and 58 would remain.

## Multicast within a site

It could replace only the hop from a relay to its members: 45 of 235 datagrams, or 19%. Replies stay unicast, and the members of a group or of a poll's sample seldom share a site. With sites, where rounds replace polls, the share approaches a half. It was not built, for three reasons, none of them measured here:

- A Wi-Fi access point usually sends multicast at a basic rate and without acknowledgements. If any client saves power, it holds the frame until the next DTIM beacon, commonly 100 to 300 ms. That exceeds a whole round.
- Sessions have one key for each pair. A multicast needs a signature, or a site key that changes with each revocation.
- Many access points filter multicast, so the unicast path would stay, with a detector beside it.

It would pay on a wired site, where datagrams are cheap anyway.

## Marks in one byte

Closing marks travel to every member with each view, so `ef83212` codes most of them in one byte. Its gain was not timed alone. With the other changes since `9f7235b`, a headline job on one machine sends 7.2, 7.1 and 7.0 KB against 10.3, 8.3 and 8.1, in three alternating runs.
