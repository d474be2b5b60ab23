# Checking upgrades against real releases

**Problem.** Wire version 3, sheet events and the catalog of names each replace something that stored meshes depend on. The archives in `test/testdata` had no queued sheet, no published name and no device that stopped early, and nothing ran a released binary beside the new one. [`audit.upgrade`](../audit/README.md#upgrades) does both.

## Where the expected sums come from

| Option | Result |
| --- | --- |
| Each release's own sum | Wrong guess. `83571f4` already differs from `53b4c6b` on all three days of one random history, because it merges `Camp 1` and `Camp1`. It differs from `43c938f` in two questions and one sum of a prefix. |
| A model of the old rules | Not built: it would be a third resolver, with its own errors. |
| `83571f4` as a node on a copy | Not built: the copy's view has the addresses of the running originals. |
| `83571f4`'s export from the directories | Chosen for the earlier releases. It lags the last commits, so the audit waits until no record is pending. It may name another of a sheet's questions first, so only the states are compared there. |

Saved and queued sheets go to a day of their own, whose totals the audit computes.

## What the scenarios needed

- Overflow and standby copies are the only copies once their first holders are gone. `ceres leave` on one of those did not finish in 120 s beside seven full disks, and stopping them 2 s after the joins left a job unreadable on `83571f4` itself. They now stop 30 s apart.
- The late device must have sent no sheet before. As a sender it was awaited anyway, which hid that a member that had joined under `43c938f` did not know it, and called a sum complete without its 900 kg.
- One seed is not enough. Seeds 1, 5 and 8 passed a conversion that dropped a revision's question from the sum of its prefix, and seed 12 showed it.

A mesh of `2bec1dc` keeps no trace of an evicted device, with `83571f4` too, so that check leaves it out.
