# Computing a lost output again

## Problem

A worker in the group stored its `Done` first, when only it had the output. If that file was damaged and the power failed, catch-up copied the `Done` to every member, in place of the `Saved` with the input. J2 then forced an outcome that nobody could write. A file that gave I/O errors was worse: its holder still answered every poll as a complete source, so it renewed its lease for ever, and after a restart no member could finish a page of that shard.

Five special cases (simulated-damage.md) each steered around a `Done` without its output. None helped once it was in every majority, and the simulator's `isPayloadLost` excused exactly that state.

## Options

| Option | Result |
| --- | --- |
| Run again and propose the new outcome | Unsafe. The `Done` may have been confirmed and answered before its copies were damaged. It is the mutation `J2-rerun-keeps-outcome`, and Spin's `without-rerun-rule` finds a second outcome in 1,577 states. |
| Replace it if no member has the output, since J3 acknowledges only with the bytes | The same. P1 may assume that few copies fail; P2 may not. |
| Replace it on the word of a voter that lacks the `Done` | Safe, but catch-up overwrites those witnesses. Keeping them needs the provenance of each merged record. |
| A third phase that spreads the output before any `Done` | A round trip more, and the staged copies would need their own repair and collection. Not built. |
| Keep the input, run again, and keep only the bytes | Chosen |

I spent the longest on the third phase before I read that guests have a virtual clock and a fixed random seed. A second run therefore gives the same bytes, the digest proves it, and Paxos is untouched: the proposer writes the outcome that J2 selected.

The input is kept by a local merge (`Record.Merge`), not sent with the `Done`. A quick job still uploads no input. The flag is a second bit in the byte that was `IsCommitted`, so stored records need no migration.

A `Saved` that arrives *after* the `Done` of its ballot must add its input too, or a confirmed `Saved` has no copy. Spin's `without-late-input` shows that in 9,052 states.

## When the bytes differ

WebAssembly leaves the bits of a NaN to the processor. The simulator models that as two architectures. A proposer whose run differs ignores the promises with that `Done`, which is only a choice of majority. If there is none without it, another worker tries.

I biased the seeds: most outputs are blobs, and up to 30% of `Accept`s damage their sender's copy.

| Version | Seeds | Stalled, with two architectures | Exempt: no worker of the right architecture | Exempt: an unsaved job's only blob is damaged |
| --- | --- | --- | --- | --- |
| Recomputation alone | 4,000 | 1 | 2 | 62 |
| Catch-up tries the output before it merges | 10,000 | 3 | 3 | 128 |
| The worker stores its own `Done` only after another member | 10,000 | 0 | 0 | 164 |
| The same for a `Saved` with a blob input | 8,000 | 0 | 0 | 12 |

In the stalls the holders, all of the wrong architecture, took turns for ever. The first version also merged a `Done` without even asking for its output, since it could be recomputed. That turned an ordinary crash of the source into a recomputation, and was a mistake.

The second row had three more stalls, all with outputs of 512 KiB at several times the capacity of 4 Mbit/s links. The last two rows use 64 KiB on such links, so they say nothing about that overload. With 512 KiB again, and saving limited by the uplink (stalled-leases.md), 10,000 other biased seeds had no such stall.

## What remains

Two lost copies of an uncommitted output with NaN bits, and no worker of its architecture, still stall a job. The checker counts that as `irreproducible-output`. It applied to none of 10,000 ordinary seeds.
