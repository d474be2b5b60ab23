# Whose majority

## Problem

The view shrank as fast as devices fell silent. With 20 devices that moved to a second site in four batches, 9 s apart, the 3 that stayed committed and the connected 17 could not. Twelve devices that were switched off one by one left a view of two, so ten of them could do nothing in the morning, and the last two had collected every shard.

## Options

All keep an evicted member in the count as absent. They differ in when it is removed.

| Option | Verdict |
| --- | --- |
| Remove at a fixed rate, 10% of the count a minute | Rejected by calculation. The budget also "explains" a part of a faster loss: if 60% leave over 3.5 minutes, the count is at 70% by then, and the 40% that stay keep a majority. |
| Charge each departure to a token bucket when it happens, and keep the unexplained ones | The same flaw, with more state. |
| Remove after five minutes of absence | Rejected by calculation. Under field churn with new devices the count is 1.5 times the field, so the larger side of a 60/40 cut has 40% of it. |
| The count is the most that were present at once in a trailing window | Chosen. Under churn newcomers replace the absent, so the count equals the field. A loss of 10% a minute leaves 56% of a window of five and a half minutes, and a loss of half within the window stops the mesh. The window's length is thus the boundary between churn and a partition. |

Time is agreed, because leaders change: each view change carries the 30 s steps for which its leader had a quorum. A night without a quorum ages nothing.

## Settings

`go test ./internal/sim -run '^$' -bench CountSettings -benchtime 1x`: 60 simulated devices, one seed.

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

## Newcomers

With the window alone, 9 newcomers at a site of 11 would at once displace the 9 that had just moved away, although the field then has 29. Removals are therefore limited to 1.5 times field churn. A strict limit would stall a mesh whose devices are all replaced within a minute, as the `churn` scenario does at its end, so it was at first lifted below two thirds present. That broke P4 in 2 of 600,000 seeds, and in a script 8 of 18 devices kept a quorum, so the limit is now strict. A mesh of 9 that replaces a device every 15 s then loses its quorum; at 30 s it does not.

## Wrong guesses

- Absent members stood for election at first. They get no rounds, so after a heal their timers fired, and one admitted itself as leader. They are always a minority, so they are no longer candidates.
- `peers` listed absent members among the others, with the flag that it always had. A test and the eviction check of `ceres chaos` take that list for the living, as a user's script would, so they are now a list of their own.

## Marks that survive a restart

Any quorum with restarted votes used to mark every member, so each shard then needed five of its seven. After an evening the last view's groups are among the few devices that went last, and two or three of a group may be back.

| Option | Cost |
| --- | --- |
| Sync the marks before each confirmation | At 2,000 jobs/s under churn nearly every round has new marks: about 20 syncs a second on every member (calculated) |
| Sync the set of marked devices | 3 or 4 syncs a second (calculated) |
| Sync a flag, and store the marks once they stop growing | Chosen: one sync in an epoch with marks. A power cut under load and churn still marks everyone. |

## Two of three devices

C is off, A and B go on, A fails, C returns. B and C are two of three and must wait. No safe rule does better. B cannot tell this from a run in which A and C, out of B's reach, decided a later view and committed in it, and C then came back from an image of its disk. C's files are the same in both runs. Only a person knows that no image was restored, which is what the mild step of `ceres recover` states; `status` names it.
