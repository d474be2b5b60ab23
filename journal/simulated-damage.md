# Flipped bits in the simulator

The simulator treated a damaged disk as an empty one. I compared that with what the node does.

| Damage | The node | The simulator before | Now |
| --- | --- | --- | --- |
| A store checksum fails, at start or in a step | Sets the store and blobs aside, and restarts with a new device ID and its old key | A new ID and a new key | Keeps the key |
| The tail of the newest log | Starts at an earlier commit, with the *current* blobs | An old image of both store and blobs | Both kinds; one trigger loses just the steps that one message caused |
| A blob | `HasBlob` stays true until a peer, the executor or a client opens the file. The file is then deleted and `RestoreBlobs` runs. | Not modelled | Modelled |
| Any blob after a restart | `HasBlob` is false until the file is verified | Present at once | Modelled |

A store that fails in the middle of a step needs no model of its own. Its disk is discarded, and the messages that the step did not send are lost messages.

Two differences remain. A renewed device gets three running contacts, where a real one has its remembered addresses. And the fault has a bound, described below.

## One flipped bit stalled a saved job

The first 10,000 seeds found it. A worker's output was damaged before any group member had fetched it. The members answered every `Accept` with "fetching", and the worker renewed its lease for ever, although the input was intact on the whole group.

The fix has three parts, and `TestSavedJobRunsAgainIfItsOnlyOutputIsDamaged` fails without any one:

1. A task whose output file is gone discards its outcome and releases the lease.
2. A worker in the group has stored its own `Done`, and J2 would repeat it. So the promise of a member whose `Done` lacks its output does not count. That is always safe: a confirmed `Done` is in every other majority too.
3. A proposer that took that `Done` from the member's promise, before the damage was known, starts a new ballot.

One seed in the next 100,000 (7038515 at commit `2db6b8e`) still stalled. The member with the useless `Done` kept starting ballots, only to release them, and each `Prepare` restarted the takeover timers of the members that had the input. It now sends a read instead, which finds a commit just as well.

My first excuse for lost payloads covered any lost output, and would have hidden the second case. The second applied only if no `Saved` record was left, or no majority of the group was without the `Done`.

## Three seeds in a million

Seeds 5651499, 5674372 and 5912452 stalled at commit `86b7f62`, all from the useless ballots above. The member with the lost output started one every two lease durations, which should leave time for a takeover. It did not:

| Seed | Period of the useless ballots | The members with `Saved` |
| --- | --- | --- |
| 5651499 | 6.2 s | Took over after 6.8 s or more, because earlier long round trips had stretched their leases |
| 5912452 | 1.6 s | The same, 2.1 s |
| 5674372 | 6.0 s | Took over at the same time, split the group and released. The next useless ballot synchronized their timers again. |

With the read in place of the ballot, all three pass, but their schedules diverge before the damage, which proves nothing. So I enabled the fix only from `FAULTS STOP`. Each job then committed within 9 s of the mesh having a majority. `TestMemberWithLostOutputStartsNoBallot` fails without the fix.

## The excuse hid a stall

The second excuse had three gaps. Any `Saved` record with a lost blob was enough, even a superseded one on a former member. It ignored intact copies that group members held for other jobs. And it ignored versions: catch-up can copy a `Done` without its output to a majority while one member has a *higher*, complete record, which J2 would select.

`isPayloadLost` now applies only if, for each complete record, no majority of the group is free of incomplete records above it.

I then biased the schedules temporarily: mostly groups of 3, mostly blob outputs, and damage to a blob of up to half of all `Accept`s, often with another fault. Ten of about 40,000 seeds stalled with the higher record described above. The members with the lost output refused every `Prepare`, so it never got a majority.

They now promise and set `IsPayloadLost`. The proposer ignores such a promise while its record would be the highest, and asks again. J2 is unchanged, since the value is still the highest version in the promises of a majority. `TestMemberWithLostOutputVotesForHigherRecord` fails with the refusal. The ten seeds and the next 25,376 biased ones passed. One other biased seed missed the replication deadline while a member was still copying one output a second.

One of 60,770 further biased seeds showed the same for an input. An unconfirmed `Saved` had lost its only copy, and its holder always promised first, so a complete `Saved` of another spec never ran. The proposer ignores that promise too. It counts one with its own spec, because it may have the blobs.

In one of 12,589 more, two members had a `Saved` without its input, and the third a complete `Done`. The first two always formed the majority, and their ballots restarted the third's timer. After a report of a lost blob, a proposer now takes its outcome from a late promise with a complete `Done` of the same spec.

A job stays uncommitted if a `Done` without its output is the highest version in every majority. The `Done` may be confirmed, so J2 forbids another.

## The bound

Without a bound, one seed in 20,000 damaged all five copies of a committed output in a group. A former member still had the file, but a kept shard is not offered again, so the group never got it back. That is unfixed. A run now damages fewer copies of each blob than a majority of a group.

Nothing reads a blob that nobody asks for while its process keeps running. A damaged copy can therefore count as intact when a former member drops its own (C6).

The special cases and the excuse described here were later replaced by one rule; see lost-outputs.md.
