# A formal model small enough to search exhaustively

## Problem

The simulator samples schedules, and some rule violations need a very rare one. The part of the protocol with no published proof is the combination of per-job Paxos with changing groups: seal, marks and coverage. It needed an exhaustive check that fits in CI: about two minutes and a few GB.

Spin was the choice because Debian packages it and it needs only a C compiler. No other checker was tried.

## Attempts

All figures are for groups of 3 and one eviction (4 devices, 2 views) unless stated, at 300,000 to 450,000 states a second.

| Version | One ballot and one read | Two ballots |
| --- | --- | --- |
| 1. One step per handled request; seals, marks and transfers in separate steps; a general reader | stopped at 30.9 million states (3.5 GB) | stopped at 27.9 million |
| 2. The reader collects only stale replies; dead state is cleared at each view change; unanimous writes are confirmed inside the last acceptance; accepting `Done` also acknowledges `Saved` | 469,668 | stopped at 7.8 million, with merged transfers |
| 3. Outside `STEPWISE`, a view change is one step and marks go straight to the closing marks | not run alone | 2,545,563 |
| 4. `DONE_ONLY` | | 348,109, with a read as well |

The changes of version 2 were made together, so their separate gains are unknown. Version 3 alone took one ballot without a read from 49,509 to 20,194 states.

The wrong guess was that one configuration could hold everything. A second ballot multiplies the states by about 125 (20,194 to 2,545,563). So the check is a set of cases, each detailed in one dimension: several ballots with merged steps, or one ballot and a read with separate steps. A read is a good substitute for a second ballot, since it sees the same quorum of voters that the ballot's promises would come from.

A model with message channels was not attempted: version 1 was already too large without them.

## Checking the checker

A model that can do nothing satisfies every safety property, so `check.sh` also requires 21 single-rule removals to fail and 5 steps to be reachable.

The reachability cases found one real mistake. To save states, version 2 stopped counting unsealed acceptances once a ballot had its early barrier. That made the no-barrier branch of faster path 2 unreachable, while all 21 removals still failed as expected. The reason is a fact about the protocol: if a majority of the view accepts before sealing, an early barrier would have succeeded too, so the no-barrier branch allows nothing that the early barrier does not. `STEPWISE` cases now count them anyway, which costs 49% more states (698,789).

## Findings

- No rule of the protocol had to change.
- A merged record need not raise the receiver's promise, and a promise may be forgotten when the interval ends. The model does both.
- The early barrier and the seal check of faster path 2 were removed against `NO_STALE_GROUP`, the property that they exist for: without either, a group that the mesh has replaced still confirms new writes.

## Restarts, copies and forks

The main model has no room for another dimension, so these rules got models of their own. They connect through one statement: the main model assumes one view per epoch and complete closing marks, and `quorum.pml` proves those two. Only absent members went into the main model too, with one read: 7,291,227 states with both phases, 555,907 with `Done` alone, which still refutes the removal.

`quorum.pml` has no restart or restore step. Each vote chooses its process instead, and a copy or an image is a voter without memory. That is a superset of any sequence of restores, includes copies that run beside their originals, and adds no state to a device. Five members with copies of all and two ballots still take 9.6 million states and 54 s, so that case is among the large ones. A model with explicit restores was not tried.

What the models showed:

- "Any number of detected copies is safe" is true of odd views only. In an even view, half of the votes from non-copies meets every majority, but not another such half: A with a copy of B, and B with a copy of A, both decide. Demanding a majority of non-copies would close that, and would send every two-device mesh with one restored backup to `ceres recover`. The crossed case needs all four running at once, so it is left to V7.
- The two tolerances do not add up. The one non-copy that a quorum shares with an earlier majority may be the image. An extra non-copy vote would close that, and would stall three devices after one restore.
- The flag before a barrier must be set again after the marks have been stored. It takes two barriers to see that.
- The first version of the rank part passed with "more present members wins", because it had no mesh that is switched off one device at a time. The simulator refuted that rule, and the model now has the case. A model this small checks only the situations that its author thought of.
