# Whose majority

## Problem

The view shrank as fast as devices fell silent. With 20 devices that moved to a second site in four batches, 9 s apart, the 3 that stayed committed and the connected 17 could not. Twelve devices that were switched off one by one left a view of two, so ten of them could do nothing in the morning, and the last two had collected every shard.

## First design: a count that follows the field

All keep an evicted member in the count as absent. They differ in when it is removed.

| Option | Verdict |
| --- | --- |
| Remove at a fixed rate, 10% of the count a minute | Rejected by calculation. The budget also "explains" a part of a faster loss: if 60% leave over 3.5 minutes, the count is at 70% by then, and the 40% that stay keep a majority. |
| Charge each departure to a token bucket when it happens, and keep the unexplained ones | The same flaw, with more state. |
| Remove after five minutes of absence | Rejected by calculation. Under field churn with new devices the count is 1.5 times the field, so the larger side of a 60/40 cut has 40% of it. |
| The count is the most that were present at once in a trailing window | Chosen at first. Under churn newcomers replace the absent, so the count equals the field. A loss of 10% a minute leaves 56% of a window of five and a half minutes, and a loss of half within the window stops the mesh. The window's length is thus the boundary between churn and a partition. |

Time is agreed, because leaders change: each view change carries the 30 s steps for which its leader had a quorum. A night without a quorum ages nothing.

### Settings

`BenchmarkCountSettings` at 53b4c6b: 60 simulated devices, one seed.

- *Attrition*: 10% a minute stop; the share left at the last commit.
- *Slow cut*: 60% move away one by one within 1, 3, 5, 8 or 15 minutes; the shortest of those after which the other 40% still commit. 8 minutes is 11% a minute, and 15 minutes is 6%.
- *Morning*: all stop over 40 minutes, and start in the same order, which is the worst; the share needed for a new view.

| Window | Floor, of the day's peak | Attrition | Slow cut | Morning |
| --- | --- | --- | --- | --- |
| 10 s (about the old rule) | 5% | 3% | 1 min | 100% |
| 2 min | 2/3 | 35% | 5 min | 70% |
| **5 min** | **2/3** | **35%** | **15 min** | **70%** |
| 10 min | 2/3 | 52% | none | 70% |
| 5 min | 5% | 12% | 15 min | 87% |
| 5 min | 1/2 | 27% | 15 min | 77% |
| 5 min | all | 52% | none | 57% |

With every setting, the larger side of a 60/40 cut that was held for 12 minutes under churn committed at all 24 checks. A window of 10 minutes cannot follow field churn at all. The floor trades attrition against the morning one for one, and no rule avoids that: if k devices can commit in the evening, a morning without those k must wait. Two thirds was chosen because switch-offs happen daily, and a loss of two thirds of a field deserves an operator.

In the `partitions` scenario at 600 devices, p99 on the larger side of a 60/40 cut was 454 ms before and 460 ms after, although a barrier now needs five sixths of that side. That took two changes, made together: rounds skip absent members, and poll a larger share of the rest. The flapping cut went from 5.4 to 8.3 s, and the send-only cut from 0.5 to 16 s. These are single runs; the latter depends on the side of the leader, and had been 13 s at 4,000 devices before.

### Newcomers

With the window alone, 9 newcomers at a site of 11 would at once displace the 9 that had just moved away, although the field then has 29. Removals are therefore limited to 1.5 times field churn. A strict limit would stall a mesh whose devices are all replaced within a minute, as the `churn` scenario does at its end, so it was at first lifted below two thirds present. That broke P4 in 2 of 600,000 seeds, and in a script 8 of 18 devices kept a quorum, so the limit became strict. A mesh of 9 that replaced a device every 15 s then lost its quorum; at 30 s it did not.

### Wrong guesses

- Absent members stood for election at first. They get no rounds, so after a heal their timers fired, and one admitted itself as leader. They are always a minority, so they are no longer candidates.
- `peers` listed absent members among the others, with the flag that it always had. A test and the eviction check of `ceres chaos` take that list for the living, as a user's script would, so they are now a list of their own.

## Second design: the field size

The count failed in both directions. It forgot too soon: when 24 of 60 running devices moved away and 15 followed ten minutes later, the other 21 committed. And it was also the quorum of a view change, so absent members could deny the view that would have replaced them. Five running devices stopped for good after four replaced disks, and so did 12 of 20 under field churn.

So the two quorums are now separate. Jobs need more than half of the day's peak F, which only a person lowers. A view needs only a majority of its predecessor, and may therefore be smaller than F. What remained to choose was how small. With all of F listed, a bare majority cannot replace a device that it loses. With no absent member listed, the last devices of an evening decide alone.

| 60 simulated devices | Count (53b4c6b) | List all of F | List no absent member | **List 3F/4** |
| --- | --- | --- | --- | --- |
| Share left at the last commit under attrition | 35% | 52% | 52% | 52% |
| A minority commits after two cuts, or after one of 15 minutes | yes | no | no | no |
| Shards blocked for the 39 after two cuts | 100% | 0.4% | 100% | 1.6% |
| Share that must move gradually to commit at the new site | 60 to 68% | 60% | 75% | 63% |
| Share that the morning needs, in the worst order | 70% | 57% | 77% | 67% |
| Minutes with a commit on the larger side of a 60/40 cut, with a tenth replaced at once each minute; 20, 60 and 600 devices | 10, 75, 100% | 10, 58, 100% | 100% | 100% |
| The same after earlier churn | 1, 2, 0% | 2, 4, 0% | 100% | 100% |
| Shards blocked after an evening under load, with the first 56, 70 and 80% back | 100, 91, 55% | 72, 11, 1% | 100, 100, 1% | 100, 19, 2% |
| The same with random devices back | 54, 33, 15% | 1, 0, 0% | 27, 0, 0% | 75, 1, 0% |

The benchmarks are in `internal/verify/sim/field_benchmark_test.go`, with 1 to 10 seeds each; `MinViewShare` sets the share of F. No quorum counts as 100% blocked. The last three columns include the synced marks and the wider claims below.

Three quarters is the only setting that survives both churn and the two cuts. It costs at least 95 lines more than listing no absent member, and has these drawbacks:

- Between half and five eighths of the field, a majority that has moved gradually waits. The simulator counts that as `deciders-cut-off`.
- In the worst order, a morning needs 5 of 5, 6 of 7 or 7 of 9 devices, which is one more than with the count.
- Ten devices that are left of 30 have no view quorum, so `ceres resize` cannot help them. They need `ceres leave` beforehand.
- Newcomers count toward F at once: 24 of 60 commit after admitting seven. The other 36 cannot, so there is still one history. The removal budget had prevented that, but it also stopped majorities, and went with its three tests.

### A replaced device counted twice

F was at first the peak of the present members. A replacement that joined before its predecessor's eviction raised it for a day, to 4 in a mesh of three, which then needed all three.

| Option | Result |
| --- | --- |
| Count a member only once it has answered, or take it off at its eviction | Not built. A cut directly after an admission would leave F too low, and that is the unsafe direction. |
| A join that raises F waits until every member has answered since its request | One silent member holds up all joiners: `single-contact` formed 1,000 devices in 45.0 s instead of 33.7 s. |
| Admit up to the members that answered one heartbeat, plus the devices that had asked before it | Chosen. Each silent member holds up one joiner: 34.0 to 34.5 s against 32.5 to 33.7 s, on three seeds. |

The first form of that rule never admitted the last joiner in 3% of the random seeds. A small mesh ended its heartbeats at the quorum, so someone always looked silent, and the joiner's backoff let its request expire before the timeout. The heartbeat now waits for all members, and an expired request keeps its age.

A joiner that had failed since its request still counted beside its replacement (seed 7501629, where three of five devices then had no majority). Its admission cleared its silence, but the replacement's wait went on. Each admission of a process now restarts the waits. `single-contact` formed 1,000 devices in 31.7 s with and without that, on one seed. Comparing addresses was the other option, and would miss a replacement on other hardware.

### A resize that answered too early

`ceres resize` ended with the first view in which the field size did not exceed the present members. Another leader's view could satisfy that without any resize. The command then reported success with the old size, and its own ballot was decided later, when no operator expected it (seed 950133977). Withdrawing the ballot is impossible once a member has accepted it. The command now ends only with a decision that made a resize, which closes the epoch of every earlier ballot. After a timeout it may still take effect, as its error says.

## Marks that survive a restart

Any quorum with restarted votes used to mark every member, so each shard then needed five of its seven. After an evening the last view's groups are among the few devices that went last, and two or three of a group may be back.

| Option | Cost |
| --- | --- |
| Sync the marks before each confirmation | Chosen in the end. We had expected 20 syncs a second on every member at 2,000 jobs/s under churn. Simulated with 200 devices and 1,000 jobs/s, p50 rose only from 200 to 203 ms. Disk wear is unmeasured. |
| Sync the set of marked devices | 3 or 4 syncs a second (calculated) |
| Sync a flag, and store the marks once they stop growing | Chosen at first, for its one sync in an epoch with marks. But a single marked write before a power cut marked everyone, and blocked 43 to 45% of the shards when 13 of 20 devices returned. |

A view that was accepted before the cut and decided after it blocked 33 to 39%, because a device claimed only the epoch on its disk. It now claims every epoch before its admission.

C3 also waited for the copy of every present member, so one that answered heartbeats but delivered nothing blocked 32 to 36%. Deleting that wait passed 25,000 seeds and was wrong: no random run has images of two devices in a group. Two that return before their eviction claim an epoch for each other, and voted without its jobs beside five running members in 3 of 10 scripted seeds. The wait is back, and skips a minority of the group after 10 s with a quorum. Those members then count as failed, so a job is lost only if half of its group has failed.

### Marks without a majority

Nine devices stop 5 s apart under load, and the first seven return. Up to 3.5% of the shards stayed blocked, because the two last members that were back had lost their claims to marks of the final epoch. No write had been confirmed in it: the field's majority was already gone, but a failed barrier leaves its marks too. The rule that several marks wait for the early barrier had no effect up to 13 members, where none is requested.

| Change | Seeds with over 2% blocked | Seeds with any blocked shard |
| --- | --- | --- |
| None | 3 of 150 | not counted |
| A runner without a field majority drops its requests at each view (my first guess) | 1 of 80 | 22 of 80 |
| Several marks need evidence of a majority in small views too | 0 of 300 | 14 of 300 |
| Both (chosen) | 0 of 450 | 13 of 450 |

The second change costs one round trip, only if two members are silent and the acceptances are no majority of the view.

## Two of three devices

C is off, A and B go on, A fails, C returns. B and C are two of three and must wait. No safe rule does better. B cannot tell this from a run in which A and C, out of B's reach, decided a later view and committed in it, and C then came back from an image of its disk. C's files are the same in both runs. Only a person knows that no image was restored, which is what the mild step of `ceres recover` states; `status` names it.
