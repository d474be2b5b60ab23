# The warning `fork` outlasted the merge

**Found by** an independent test of the operator's tools. 90 s after a complete merge, `status` still reported `fork`, and a live export exited with 6. The advice was to wait until all devices are members, which they were.

**Cause.** A process keeps the flag from its first contact with another history. The winning side never learns how many devices the other has, so it cannot tell when the last one has joined.

**Change.** I kept the flag, because clearing it on a guess would let an export succeed without another history's outcomes. The status, the export and the field guide now say to restart the node once all devices are members. No test checks the wording.
