# What the simulator found

Seeds renumber with every change, so each entry gives the order of events. None of the first findings broke a safety rule of the register or the views. All were in the code around those rules: recovery, joining, timeouts and admission.

## A job ran with an empty input (wrong result)

About 1 seed in 1,500, as `missing-payload`.

1. d2 holds an unconfirmed `Done` record that a majority of the group does not hold.
2. The lease lapses. d2 starts a recovery task from its record. A `Done` record has no input.
3. d2's own promise is missing from the majority (it is no voter, or outside the group), so the lease shows no record.
4. The proposal falls back to the "submitted" job and runs it with an empty input. The outcome would have been committed under the real spec.

Fix: a recovery task starts with the record's outcome, as a result kept under J6. A proposal that adopts another spec also keeps it for later ballots. The history checker could not have seen this in the simulator, whose results depend only on the digests; the executor's own check of its input did.

## A shard stayed blocked with every device alive

1 seed in 20,000.

1. View 7 gives the shard a new group. All devices lose power before two of the three members install it, and the third is rolled back.
2. View 8 lists new incarnations, and they lose power again.
3. After the restart each device installs views 7 and 8 as a non-member. It recorded the group of such an epoch (C5) only for shards that it had held before.
4. Nobody covers epoch 7 and nobody knows its group, so C3 can never be evaluated. Reads timed out without naming any device.

Fix: a device records the group for every shard in which an earlier process of it was listed.

## The majority side never evicted the minority

About 1 seed in 2,000, when 30 to 50% of a view larger than `MaxFlatViewSize` was unreachable.

A relay with dead members replies after `RelayTimeout`, half the round timeout. That reply was a latency sample, and so were replies to retransmissions. The estimate fed on itself up to 2 s, no heartbeat gathered a quorum within its 1 s, and silence is charged only in rounds with a quorum.

| Change | Stalls of this kind |
| --- | --- |
| None | 3 in 6,000 seeds |
| Sample only nearly complete replies to the first transmission; let a heartbeat without a quorum run for a second interval | 0 in 30,000, then 3 in 20,000 after the fault mix changed |
| Also cap the timeouts of heartbeats and view changes at 0.4 heartbeat intervals | 1 in 15,000 |
| Also cap the wait for a quorum without restarted votes (V5) at half an interval | 0 in 15,000 |

The wrong guess was that filtering the samples would be enough. Without samples, an estimate that earlier faults had raised stayed high for good. In the last case the proposer waited twice that estimate while holding a quorum; the voters heard nothing, elected new leaders, and the ballot round reached 66 without a decision.

## Two joiners polled only each other

About 1 seed in 300. A joiner sent its next `Join` only to the peer that had answered the last one. Two evicted devices that did not know a leader answered each other forever. Fix: each poll also tries one random contact and one random member.

## A blocked shard was reported as a timeout

About 1 seed in 150. A read withheld the "shard blocked" answer if any member held an unconfirmed `Done`, waiting for a commit that a blocked shard cannot make. Fix: the answer no longer depends on that.

A rarer case (1 seed in 10,000) had the same symptom. Every device that knew an uncovered epoch's group was destroyed, so there was nobody to name, and an empty list meant "not blocked". The shard looked as if it were catching up for good, and `ceres recover` offered nothing. Fix: the zero device ID stands for the unknown members.

## Saved jobs waited more than 60 s under overload

`retry-storm --devices 50 --rate 20`: 5 s jobs at five times the capacity. Admission compared only the best worker's expected wait with its limit, and an untried remote worker counts as free. Three workers declined each job, and it then joined the local queue unchecked. Only 10 submissions were refused, and a saved job missed its deadline. Fix: the local queue must have room too. The same run then refused 6,927 attempts, and goodput stayed at the capacity.

## A large mesh did not recover from a total power loss

`restarts --devices 4000`: no view was decided in the 120 s after the last device had started again. 1,000 devices recovered in 9 s, and no small seed showed anything.

Growth was limited to a quarter per view, but re-admissions were not limited. The leader proposed all of them in one change, about 300 KB, and sent it to 63 relays: several seconds on a field link, against a phase timeout of about one. Meanwhile every device asked to join about three times a second, and each request ended at the leader.

| Change | 2,000 devices | 4,000 to 4,400 devices |
| --- | --- | --- |
| None | not ready after 100 s | no view in 120 s |
| At most 8,192/√N admissions per view | ready after 33 s | 4,400: views every 4 to 5 s, not ready after 100 s |
| Also back off repeated requests by up to 1 + N/1,024 | not measured | 4,000: ready after 71 s |

Times count from the last start, with 256 shards. A re-admission that carried only an index and an incarnation would allow about eight times as many per view; that needs a new wire format and was not tried.

## A device and its clone duelled forever

Seen once in about 100,000 seeds. A clone and its original both led. Leaders yield by rank when they see each other's rounds, but no round is sent to the origin's own member index, so each kept preempting the other's ballot, and the view that would have exposed the clone was never decided. Fix: a proposer that is preempted by its own device ID steps down for a random time.

## Members that had all moved did not find each other

Seed 3096 at commit cffbed6, 1 in 15,000. A fleet of 73 shrinks to a view of three, and those three restart at new addresses together with 70 non-members. The view needs all three votes. The simulated discovery offers one random device every few seconds, and a joiner polls a random one of up to 64 contacts, so two of the members exchanged no message in 60 s. Now a device asks at once a contact that the view lists under another address, and the answer to a join names the last such device, so the non-members introduce the members. The seed passes with that change and an unchanged model.

## Seven stalls in 485,000 seeds

Seeds from 1,000,000 at commit f98ffcb. None broke a safety check. Each passes with its fix applied to that commit.

| Seed | Trace | Fix |
| --- | --- | --- |
| 1057243 | After a total power loss, every reply to a `Prepare` carried an accepted change of 80 members. The phase took longer than its timeout, and two leaders preempted each other for good. | Each failed ballot gives the next one more time, on the leader and on the followers. |
| 1083716 | A group's members were listed as earlier processes, restarted again, and then skipped the end of the epoch by a snapshot. Nobody kept that epoch's group, so C3 could not be applied. | A device keeps the group whenever it is listed in it, not only when it holds the shard. |
| 1372301 | The same loss by another path: the only device that saw the interval end had entered the group as a process that was already dead. | Its next process keeps the previous group in its place. |
| 1273332 | A `LoadReply` to an earlier process carried a time from that process's clock. All workers then seemed 54 minutes away, and a device without workers held a lease forever. | Implausible samples are ignored. |
| 1313464 | A repair page needed four blobs. The first was collected before the last arrived, again and again. | Pages that wait for blobs count as references. |
| 1488700 | Devices were still not members 60 s after the faults. I did not trace it. | It passes with the fixes above. |
| 1279273 | A false alarm: a joiner without discovery knew only the founder, which was cut off. | The check excuses exactly that case. |

## Evicting 1,600 devices at once

In `partitions --devices 4000` the majority side committed nothing during a one-way 60/40 cut. No promise check failed, because nothing was saved either; the latency line showed it. The change that removed the minority was 26 KB, each hop of the round sends it 63 times, and so its phases took longer than their timeouts. In four traced seeds the first view after that change took 15 s or more. A change now removes at most four times as many members as it may admit (about 500 at this size), and the same seeds finish the eviction in three views, 10 to 11 s after the cut.

## Catch-up behind slow blob transfers

Seed 3097237 at commit 04a3d5c, and seeds 4255268 and 4611506 at 4de840b. All have 4 Mbit/s links and 512 KiB blobs, and most of a group was still no voter 60 s after the faults. My guess was that the pages' blobs queued at the only source. They did, for two different reasons.

1. **The model.** Every fetch reserved the source's uplink at once and for good. In 3097237 five devices restarted every few seconds and asked d0 for the same two outputs each time, until 58 s of transfers were queued, nearly all for dead processes. A real sender drops a silent receiver after 2 s. Dropping the dead transfers when the faults stop makes 3097237 and 4611506 pass at their commits. The model now skips them.
2. **The protocol.** 4255268 still fails with that patch. After a fleet of 76 had shrunk and returned, two devices were the sources of nearly all shards. d8 got its page of shard 4 at 23.6 s and the last blob of it at 57 s, among 25 transfers from that source; the page held both committed and uncommitted outputs. A member now votes before committed outputs arrive ([blob-restore.md](blob-restore.md)). That change alters the schedule from the first catch-up on, so the seed cannot confirm it; `TestShardTakesJobsWhileItsOutputsAreCopied` does.

With every seed forced to those links and blobs, 10,000 seeds pass both before and after, so that search shows no difference. The outputs of uncommitted records still arrive before a member votes, and many of them on a slow link can still delay it.

## Two stalls on slow links in a million seeds

Both are at commit 86b7f62, with 4 Mbit/s links and 512 KiB blobs. To confirm a fix without renumbering the seed, I enabled it on that commit only from the end of the faults.

**Seed 5791625: an output stayed missing although two reachable devices had it.** The link rate was incidental.

1. d6 and d7 hold the output as former holders. Their handover is complete, so they keep the copy and send no more queries.
2. d9 and d13 enter the group. Before they have the output, a partition cuts off d1 and d4, which have it.
3. The copy on d5, their only other source, is damaged. The group retries its known sources indefinitely.

Fix: a kept copy is offered again when the group changes. Members that become unreachable are evicted, so that covers them. The seed then passes, with the output fetched from d6.

**Seed 5374486: a saved job did not commit in 60 s.** The mesh regrows from 2 to 77 members.

1. The new group needs the outputs of uncommitted records before it votes. Eight devices queue at d16, long after other members have those blobs. That takes until 27 s after the faults.
2. The jobs commit. Ten former holders still have uncommitted records of them, learn of each commit from the proposer d69, and fetch the output from it.
3. d69 then writes the outcome of j163901. The group's fetches of that output wait 20 s behind those copies, which nobody needs.

Step 1 was partly the model: a real receiver that gets no data for 1 s moves to an idle source. Steps 2 and 3 were real. In `internal/node/blob`, a fetch behind 18 MiB of other copies took 7.5 s on field links, and takes under 2 s with priorities.

| Change | The run ends at (the faults stop at 22 s) |
| --- | --- |
| None | fails at 82 s |
| Former holders fetch no committed outputs | 75 s |
| Copies of committed outputs have background priority | 73 s |
| The model changes the source of a queued transfer | 62 s |
| All, with the fix for 5791625 | 51 s |

Forcing those links and blobs and the highest job rate on every seed produced no failure even before the changes, so I measured the margin: the longest time from the end of the faults until all saved jobs had committed, in seeds without damage or a blocked shard. The limit is 60 s.

| Schedule | Before | After |
| --- | --- | --- |
| The fleet shrinks and regrows | 48 s in 328 seeds | 36 s in 1,967 seeds |
| The usual mix | not measured | 34 s in 16,677 seeds |

Uncommitted outputs still arrive before a member votes. The model also still sends each copy whole, where real members forward chunks along a chain.

## A device vouched for its clone's epoch (safety)

Seeds 6012523 and 6121961 at commit `274eca9`, as `false-coverage`: 2 in a million, and none in the two million before.

1. A copy of d0's disk starts under the same device ID, and is admitted as d0 while the original is evicted or replaced.
2. A write is confirmed by the proposer and the clone. The third member, d2, is marked.
3. The original, which never stopped, answers d2's catch-up. It reports that it has been a member since epoch 1, so it does not count as restarted.
4. d2 and the original make a majority under C3. d2 covers the epoch without the write.

No client got a wrong answer in either seed, but one more failure could have lost the job or committed it twice. The mistake was to read "not restarted" as "this process is old enough". It has to mean that this process was the one listed. Now a process forgets its first epoch when it installs a view that lists another incarnation of its device, and when it skips a view, which might have. The simulator's judgement of which shards C3 can restore follows the same definition. That alone [blocked shards needlessly](#a-group-that-nobody-recorded).

The rule is the mutation `C3-cloned-counts-as-restarted`. A new script for this sequence catches it in about one seed in 270.

## A device that could not rejoin

Seeds 6861391 and 6899853 at commit `274eca9` ended with a reachable device that was no member. Without discovery, an evicted device polled only its contacts and the members of its own old view. If all of those were cut off, it never asked anyone else. In the first, the device had view 2 and had heard from later members. In the second, it restarted with a view whose other members were cut off. Three changes:

- It remembers up to 16 peers that sent it a message from a later view, and polls those too. Before, it gave up on the latest one after four requests.
- The simulator models the peers file, which a real node reads at each start. It did not.
- The excuse for a device with no reachable address applied only to a view of the founder alone. It now applies to any view, provided that the latest view does not list the device and no known address answers.

Enabled only from `FAULTS STOP` on, the first change alone fixes 6861391, and the second alone fixes 6899853, so that one was a fault of the simulator. Neither needs the wider excuse. It covers two stalls that another design could avoid: members do not poll the devices that they evicted, and a device reads its peers file only at start.

## A group that nobody recorded

Seed 6676933 at commit `274eca9`: a saved job never committed.

1. The group d7, d1, d0 holds the shard in epochs 10 and 11. d1 is destroyed, and d7 and d0 are cut off in epoch 10, with d11.
2. View 12 replaces d1 by d11, and view 13 evicts all three. The new members record only the group of epoch 12.
3. After the heal, the three get a snapshot that stems from a recent joiner. Nobody knows the group of epoch 11 (C5), so C3 never applies.

A member now replays its stored views once if it is blocked, or if a group that it knows is wholly evicted. The first version had three defects:

- **The job still did not commit, and the simulator excused it.** By the rule for clones, d7 and d0 counted as restarted after the snapshot, so C3 needed d1 too. But an interval lists one incarnation of each device, so a process that was a member in one of its epochs is the original in all of them. A source now also reports the last epoch in which it was a member before the skip. The simulator demands the same. With the changes taking effect at `FAULTS STOP`, the seed's job commits 0.7 s later.
- **A checkpoint hid the views.** The replay starts at the checkpoint, which was the newest view at every 64th epoch. The checkpoint now lags by 32 epochs.
- **It paused the event loop**, again for each newly blocked shard. It now takes one view per step, and restores at most 8 intervals per shard.

`rejoin_test.go` has a schedule for the stall and for the first two defects. `BenchmarkReplay` gives the longest step of a member that reaches no source, after 59 views of churn and the eviction of 40% (three runs, loaded AMD EPYC):

| Devices | Whole replay in one step | One view per step |
| --- | --- | --- |
| 20 | 1,069 to 1,215 ms | 61 to 68 ms |
| 1,000 | 44 to 65 ms | 13 to 14 ms |
| 4,000 | 163 to 201 ms | 29 to 39 ms |

Seed 9659348 at commit `ce198eb` (one in 672,000) showed that a member's own views are not enough. After a total power loss the whole group took its snapshot from a recent joiner, and stayed the group. No holder had ever stored the view in question. A member that has no device left to wait for now asks random members to replay theirs (`IntervalQuery`).

One excuse remains wider than necessary. After a snapshot, a process counts as restarted for every other earlier interval, including those that it skipped whole, so C3 needs one more source there. Removing that needs incarnations in the stored groups. The mild recovery step resolves it.

## Candidates that cannot receive

Real processes found this one. In `ceres chaos partition-one-way --nodes 1000`, with 30% of the nodes unable to receive, the majority side took 73 s to return to normal latency, and 1.6% of the shards were blocked. The run passed, and I first suspected a busy machine. The simulator's scenario had only the other direction, and random seeds have too few devices.

A round without a quorum made every other member postpone its own candidacy by at least 2 s. Devices that hear nothing become candidates one after another, 300 ms per rank, so they postponed the election for as long as they lasted. Time until the minority is evicted, with 80 of 200 devices and the leader unable to receive, ten seeds:

| Version | Time |
| --- | --- |
| Before | No seed within 30 s |
| At most one postponement in 3 s; a candidate that a quarter has answered does not step down | 10.8 to 27 s |
| Nor does one in the first half second of its round | 10.5 to 17.3 s |

I blamed the blocked shards on the churn during that time, which was wrong: with the election fixed, the same seed still blocked 1.4%, and the audit's new `send-only` fault 1.3%. A proposer on the minority side gets four acceptances there, hears nothing from the other three members, and sends a barrier request that marks them. The request crosses the cut, and the majority cannot know that the result was lost. Now marks wait for the proposal's early barrier, which shows that the proposer can receive. Simulated, seeds 1 to 3:

| Marks that wait | Shards blocked (`partitions --devices 500 --rate 100 --duration 30s`) | p99 of `headline --duration 20s` |
| --- | --- | --- |
| None | 102, 6, 87 | 426, 421, 425 ms |
| All | 10, 2, 11 | 466, 424, 470 ms |
| **Those that name several members** | 5, 9, 8 | 459, 423, 439 ms |

The change to elections moved the schedule of `TestEvictedSideReturnsWithinTwoViews`, which then failed: one device asked to join after the second view. That happens in 3 of 30 seeds, and in 1 of 30 before the change. The test is about the growth limit, so it now releases the join requests together, and runs ten seeds in place of one.

## A recovery that did not wait for the last copy (safety)

Seeds 40169465 (`confirmed-value-changed`) and 40389061 (`false-coverage`) of 600,000, at commit `b4a6918`. Every member of a group ran from a restored copy, and a committed record survived only on a copied directory, which had a new device ID. After the mild step the group covered the lost epochs from its own disks within 0.2 s. In the first seed the holder had already offered its copy, but C3 was applied before the next source was chosen. In the second it was admitted 0.6 s later. The group then ran the job again, or voted without the record.

Only the unknown epochs of the severe step had waited for former holders. Now all weakened rules apply at the end of a pass, at least 5 s after the recovery, and once the current group and every member that made an offer are merged. A blocked shard resumes about 6 s later. A holder that is admitted after that is still handled by C7 alone.

The same condition closes a gap that needs no recovery. A cloned first image of the founder claimed epoch 1, whose group is the founder alone, and so covered it without its writes while the current group had them. A restarted group of one now counts only after the holders.

The random seeds reach these rules about once in 300,000, so they have scripted tests in `internal/protocol/repair` and no mutation.

## A pending severe step removed the working majority (safety)

Seed 40513747 of the same search. A cut-off device was told to abandon eight of ten members, and had no quorum because the ninth was cut off from it too. The partition healed within the command's 20 s. All eight answered, and their own votes decided the view that removed them for good. The names had been checked only when the command started. The proposer now refuses the step if a named device answers phase 1.

## Each election refilled the removal budget (liveness)

Seed 50184967 of 300,000, at commit `f2f47ce`. Three elections removed three absent members of about 25 within 4 s, although V6 allows one per 16 s at that size: each new leader started with a full budget. The three returned during a partition. Their side had 16 of the 29 devices that had ever joined, but only 13 of the view's 26.

Every device now charges each decided removal to a budget that elections leave alone, and a new process starts with none. In `TestLeaderChangesDoNotRefillTheRemovalBudget`, five elections removed 4 or 5 members before, and at most 2 now. An empty budget for each new leader was not tried: frequent elections would stop all removals.

## A revocation that a recovery decided (check)

Seed 50110061 of the same search, `false-coverage`. Four of five group members ran from backups older than a committed job, so P1 did not apply. A revocation of the fifth had been accepted when the mesh lost its quorum. The recovery's first view had to adopt it (V1), and no device may read from a revoked one.

The check never counts a revoked device as a holder, but it had listed the holders before that view. It now keeps that list, and gives up a job when a view of the recovery revokes all of them. One remaining holder still makes the record mandatory.

## Eight stalls in 760,000 seeds

At commit `ff65e67`. None broke a safety check. The first five pass with the fixes applied to that commit, and each fix has a test that fails without it.

| Seed | Trace | Fix |
| --- | --- | --- |
| 1303019850 | After a power cut, the mild step or a resize ran on up to eleven devices at once. A leader with an amendment never yields, and each started a higher ballot one heartbeat after it was preempted. No view was decided for 41 s. | A preempted amendment waits a random time, of up to one heartbeat per failed round and at most eight. Eight concurrent recoveries over 200 ms links decided no view in 40 of 40 seeds before, and now decide one in 500 of 500. |
| 1303060383 | A joiner that could only send was admitted and evicted every 3.7 s. Its request shortened the heartbeat to a quorum of the view, two of three, which is no majority of a field of four. The leader took that for a mesh that cannot commit, and cleared the joiner's backoff. | Only a heartbeat of full length clears the backoffs. |
| 1303068082, 1304046787 | The join request of a destroyed device was delayed by seconds, and the leader counted it beside its replacement, which was a member at the same address by then. The field size grew by one, and a later bare majority could not commit. | A joiner does not count if a member has answered from its address. |
| 1306026204 | A defect of the simulator. The operator's pause of the only fast worker ended during a `ceres leave` that then failed, so the resume was skipped. My first guess was the handoff from slow workers, because two of them were running jobs of 250 s. | The simulated operator resumes after the failed leave. |
| 1305059684 | Lagging members followed one of many branch views every 7 s. | That belongs to view synchronization, and none of the fixes above changes it. |
| 1202019890 | A joiner died 0.5 s after its start, and its replacement asked from another port. Both requests were valid at the next heartbeat, so the field size became 8 where at most 7 devices ran. | Open. `ceres resize` ends the stall. |
| 1305017634 | Blobs of 512 KiB saturated a backhaul of 4 Mbit/s, at 1.05 s each. In one direction 30 blobs crossed it 59 times, which takes 62 s: each group member fetches for itself, and the groups changed in eleven views within 6 s. | Open. One crossing per blob would take 31 s, so P4's premise on backhauls does not clearly cover it, and no exemption was added. |

An exact fix of 1202019890 needs a sign of life from each joiner after the heartbeat has started. I tried neither way to get one. A ping from the leader makes every joiner fetch views from it, which [bounded-joining.md](bounded-joining.md) avoids. Waiting for the joiner's next request adds up to a second to each step of a growing mesh.

## False alarms

These failures were faults of the simulator.

- A device that restarted at a new address was unreachable for good. The real transport follows the source address of a peer's newest datagram; now the model does.
- A disk cloned during a partition started on the other side and carried a committed record across the cut.
- A listing reported a job saved after the verification had read it as not found, and nobody read it again.
- A device that was leaving when the faults stopped exited during the verification.
- Blob transfers shared a queue with repair messages, and concurrent fetches of one blob were not merged.

Two seeds failed at commit `a0f913d`, both without discovery and while a minority was cut off. Both recover after the heal. Commit `e518e81` excused both as false alarms, on the wrong assumption that neither side knew an address of the other.

- Seed 16132343, which I had taken for a false alarm, was a liveness defect. Device d0 left, restarted, and held a copy that a blocked shard needed. Its contacts and its view's members were cut off. But the leader d3 had d0's address as a contact, and a member polled its contacts only while it had no leader. Members now send their epoch to unlisted contacts while a shard is blocked, and in this seed d0 rejoins 7 s after the cut. A copy now counts as unreachable only if no reachable member has its device as a contact.
- Seed 16918380 stays excused. Of a replaced clone's contacts and view, only its original was reachable, and devices with one ID have no session. Member d2 had the clone as a contact and had sent it messages, but none from a later view, so the clone did not keep d2's address. The mesh needed nothing from the clone.

Neither of these two excuses applies after the last partition heals.

One check was too weak: the verification could pass before a destroyed group had been evicted. A test that destroys a whole group and expects one blocked shard showed it.

The excuse for a joiner that knows only an unreachable founder was too wide. It asked whether the founder and the contacts were reachable as *devices*, but a joiner sends to *addresses*. It therefore excused a stall although a replacement answered at one of them, or although a reachable device had sent the joiner a message from a later view. Neither is excused now. I found this by reading, and no searched seed has hit it.

## Biasing the schedules

With timed faults and single triggers, 27 of 37 removed rules were caught within 1,500 seeds, and one more at seed 1,608. The two V5 rules and `F2-skip-needs-unsealed` survived 7,500 seeds. Seven scripts, each the shortest fault sequence in which its rule matters, and the `lost-write` invariant caught eight more within 1,703 seeds.

`J6-result-needs-same-spec` was caught at seed 665 by luck and, after later protocol changes, survived 6,000 seeds. An eighth script catches it within 100.

`J3-accept-checks-interval` cannot be caught alone. Without it, a member stores a record of an ended interval and replies. Storing it is safe: it is a real proposal, which a repair could have brought at any time, and J2 takes the highest version. The reply is never counted: it carries the member's epoch, so the proposer installs that view and abandons the ballot first. A reply from a restarted process fails the incarnation check instead.

To test that argument, the proposer's wait became a rule of its own, `J6-accepted-waits-for-view`. Even without both, a full barrier fails, because the epoch is closed. Only an early barrier is left, so the view change and the newcomer's transfer must fit in its 100 ms. A script on 1 ms links does that. Without both rules, seed 158 ends in `false-coverage`; without either one, that seed and 5,000 others pass.

Statement coverage of the core under 1,500 seeds then showed what no seed reached: absent members, view checkpoints, slow workers and queued uploads. Each got a script or a random setting.

## Speed

Searching for job IDs that hash into the one to eight managed shards cost up to 4,096 hashes per job, so all runs share one list. Ending the verification 20 s after only excused shards remain, instead of after 60 s, cut the events per seed from 16,200 to 13,800.

At 4,000 devices the profile is flat and bound by cache misses: the event heap takes 6%, and no other function more than 5%. The cost is the protocol's 170,000 messages per simulated second, nearly all of them barrier rounds, at about 5 µs each. A run on one core is therefore about as fast as real time; see [parallel-simulation.md](parallel-simulation.md).

## The other four of those seeds

| Seed at `ff65e67` | Cause | Change |
| --- | --- | --- |
| 1206011985 | Each installed view renewed a lagging member's quorum, so it challenged the next branch (V7) and followed one every 3 s. | A view renews the quorum only if no peer is known to be further ahead. |
| 1200014641 | A recovery's phase 1 found an accepted change that removed its proposer, which then gave up. | It delegates the recovery, as any unlisted device does. |
| 1202000748 | The check was wrong. The winner had a committed job, but C7 had disputed it, which clears the flag that the check read. | It also uses the winner's state at the healing. |
| 1303003195 | A saved job crashed the runtime, and one fast worker remained. The check of a merge lacked `no-worker`. | That exemption applies, if a majority of the group holds the job. |

## Seven stalls at the release commit

At commit `b297313`. Only 2008206002 is fixed: after a failed fetch, a device now asks a random one of the peers that are ahead. I continued each run past its failure and applied the remedy below. Every saved job then committed, and the disk and history checks passed, with P4's deadline waived.

| Seed | Cause | Ends with |
| --- | --- | --- |
| 2001508103, 2006705150, 2008600550 | As 1202019890 above: a joiner died just after its request, and its replacement asked from another port. The field size became 6, 6 and 8 where at most 5, 5 and 7 devices ran, so a later bare majority could not commit. | The end of the partition, or `ceres resize` |
| 2002702338 | A shard stayed blocked on epoch 13, although two of its three members ran the processes that view 13 lists. The interval was epochs 12 to 14, but the holders' gap ended before 14. The evicted member's `FormerMemberEpoch`, 14, lay outside that gap, so C3 counted it as restarted and awaited the third member, which was destroyed. The seed passes if `isOriginal` accepts `gap.To`. That only confirms the cause: in general that epoch belongs to the next interval. | The mild step. It was still blocked after ten more minutes. |
| 2008206002 | A restarted device was the sixth of ten, and four others could send but not receive. It requests views from the peer that it heard last. Of 16 requests in 60 s, 15 went to those four and one was lost, while its backoff grew. | A request that arrives: it was admitted 70 s after the cut. |
| 2001700089 | After a power cut, two of a group's three members received neither replies about jobs nor C7's requests and replies, but answered heartbeats and so stayed in the group. No copy could be verified, so none voted. | The end of that fault: the job committed 2 s later. |
| 2009904753 | In a view of three, one member had restarted once, and another restarted every few seconds for a minute, within V5's search. That is P4's exception for a bare majority of restarted disks. The check took the restarting device for present, and missed it. | A process that ran for 3 s. The job committed 0.8 s after the deadline. |
