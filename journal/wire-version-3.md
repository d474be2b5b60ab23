# Wire version 3, and typed fields

**Problem.** Version 2 let a later release add only [extensions](wire-format.md) that an older device could ignore. A new rule for quorums or placement needed a feature switch, which was specified and never built. A review of 83571f4 showed the cost: 26 extension tags in 14 files, an odd page size that meant "expedite the reply", and an operator's resize that was inferred by comparing two policies. Four known wrong answers or refusals existed only beside devices of 0.2.0. No test ran that binary: the rolling upgrade paired the source with a copy that was patched at 12 literal strings.

| Option | Verdict |
| --- | --- |
| Keep version 2, and build the switch | Not built. A device of 0.2.0 computes its own sums and commits its own results until the switch, so the wrong answers stay. All code for old peers stays too. |
| Protobuf for control messages | Not built. It repeats the unknown fields that caused the problem, and hashed values need one encoding. |
| **Refuse version 2 once, and add [feature levels](feature-levels.md)** | One planned outage, and messages can change freely until the release. |

## Stored values

Stored values cannot break, and a view's hash covers the encoding of its change.

| Option | Verdict |
| --- | --- |
| A new layout, and a migration of the store | Not built. Decisions would keep their old bytes anyway, for their hashes, so both codecs would stay. |
| More spare bits in packed integers | That is how the fields up to 0.2.0 were added. Each needs its own masks, and two authors collide silently. |
| **The old extension block, filled from typed fields** | The bytes are unchanged. A field is one line in `fields.go`, and costs nothing while it is zero. |

Encoding and decoding an `Accept` with an outcome took 1,378 to 1,404 ns and 800 bytes before, and 1,218 to 1,355 ns and 704 bytes afterwards, with 10 allocations in both (three alternated runs on a busy machine).

Typed fields drop what they do not know, and that breaks hashes in three ways. One tag of a change is retired. Release 0.2.0 copied a snapshot's fields into the policy of a change. And it left the retained devices of an earlier invite there. A device that stopped a few views early fetches such changes after its upgrade, and would compute another hash than the devices that applied them before.

The first idea was a flag for changes of an earlier format, with a frozen encoder for them. The rule that was built needs neither: a decoder encodes the change again, and keeps the original bytes if they differ. That also covers a field that is retired later. It costs one encoding for each stored change that is read, and one byte for each change in an envelope, where marks have a shorter form than on disk.

Unknown tags are skipped and not refused. A downgraded device must decode its snapshot far enough to say that it lacks the level.

The store's format rose to 4 although no layout changed, because 83571f4 would open such a store and ignore the new fields.

## What went

- The inference of a resize. A change records its kind, for 4 bytes. The inference remains for stored changes, in `placement/legacy.go`.
- The [exchange of missing devices](missing-devices-after-upgrade.md) between members. It repaired the lists of devices whose snapshot came from 0.2.0, for the completeness of sums. Members of such a mesh can differ in that list again. An export still unites the lists that it reads.
- Skipping unknown message types, and the extensions of blob messages, which nothing had used.

## Checked with the real binary

Five nodes of 83571f4 committed 20 jobs. One was killed at epoch 6, and the others went on to epoch 15, through restarts, a new invite and a joiner. After the upgrade of all six, the early one joined under its old ID, no node reported a fork, and all 30 outcomes were equal.

That run corrected the upgrade step. The guess was that jobs resume once most devices are upgraded. But the old devices keep removing those that stop, down to a view of three. So four upgraded devices of five waited for the last old one, as after any gradual shutdown.
