# Placement follows disk space

## Problem

Placement ignored space, so a group could consist of members that had not copied its shard. Each consequence got its own mechanism: [overflow copies](outputs-on-former-holders.md) of outputs, [standby copies](full-groups-lost-records.md) of shards, site quotas for both, searches for the outputs of disputed records, and special cases of `ceres leave`. They took about 1,200 lines, and several entries of this journal are about their bugs. Two refusals remained: a listing failed after a power cut, and no committed job could be read after a recovery, if half of a group had no space.

## Options

| Option | Result |
| --- | --- |
| A flag that ranks a low disk last | [Tried earlier](outputs-on-former-holders.md#no-failed-copy-was-replaced): where all disks became low together, 8 to 17 of 64 shards moved to members without space and lost their voters. A disk that sheds everything is also empty, and takes everything back. |
| A threshold on the member's own score | Rejected on paper. A score says little about a group: of nine members, one with 0.3 is in some groups of seven and not in others. A full member would still enter a group when another departs. |
| Holders stay until they are replaced | The group is then no function of the view, and snapshots must list all groups. |
| **The member lists its shards** | Chosen. The agreed rule is one lookup, and all policy is local. All lists together name each replica about once: 57 KB if every disk is full, and nothing if none is. |

The entry has two lists. With only one, four full members could shed a shard at once beside a single replacement. A shed member that still has the records stays until it is displaced.

## Groups can be smaller than seven

The plan was that groups never shrink, and that members without space fill them. The two open refusals refute that. Their meshes have three founders and four low disks, so every ranking gives the same group of seven. After a branch its three copies must be verified (C7), which needs a majority of members that cover the shard.

I tried on paper to count the members without space there, as reads do. That is unsafe: they store nothing, so once they have space they can become a majority of voters from a source that lacks the record, and commit another outcome.

So a member with neither a copy nor space is in no group. What the plan protected still holds: no holder leaves a group before another has its position, and a group of at most half its size takes no new job. Two things are weaker. A group of four confirms a write on three disks and a mark, where four voters of seven had to accept. And the epochs of a small group are known to fewer devices, so their absence blocks the shard sooner.

## Hysteresis

A shard can be larger than the band between shedding and growth (half a reserve, 128 MiB), and a member cannot know its size beforehand. So batches double while they fit and fall to a quarter when they do not. After a single shard has not fitted, the next attempt needs twice that headroom, or an hour.

In `TestLowDiskShedsOnlyWhatItMustAndThenStaysQuiet`, a disk that can hold 70% of its data keeps at least a quarter of its shards, and the mesh then decides at most one view in 15 minutes. In `TestDisksThatFillTogetherMoveNoShardUntilADeviceHasSpace` no group changes. `TestChangingDisksLoseNoJob` resizes disks under load, restarts, departures and power cuts; it lost nothing on 150 seeds.

## Wrong guesses

- **The latest pass says whether an output fits.** A failed pass is repeated after up to 10 minutes. A member that had gained space took its old result for a failed growth, and stayed limited for an hour, on 6 of those 150 seeds. The size is now compared with the present space, which also restarts the pass.
- **A low disk has no use for further records.** Joiners between 1.25 and 1.5 reserves limited themselves before their first catch-up, and one laptop with two such phones refused every job. A shard whose records may still fit is now listed as shed.

## The upgrade

Standby copies are former shards already. The holder of an overflow copy asks for its record, and becomes a former holder. If the job has another outcome, it saves the output in `superseded/`. If the record is disputed, it takes the dispute over, because no other device may have the output. Offering the blob without a record would have needed no message, but a group that lacks the job approves at once, and the only copy would have been dropped.

The audit's `full-disks` scenario, with the real binary of `83571f4`, held all 3,616 comparisons.

The change removed 1,398 lines of Go outside tests, and added 608, of which about 190 are this conversion. Reads and listings still count a member without space, for the seconds until its entry changes, and while an upgraded mesh keeps its earlier placement.
