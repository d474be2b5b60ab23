# A resize during a merge made an export look complete

**Found by** a review of [the rule for exports after a fork](export-during-an-interrupted-merge.md).

**Symptom.** Two sides met for a moment, `ceres resize` ran on the winner, and all nodes stopped. An export of the winner's directories exited with 0 without the other side's 10 jobs.

**Cause.** The fork's record makes sums and exports wait for unknown devices until a resize. Nothing checked that the merge had ended by then.

**Fix.** A node refuses the first resize after a recorded fork while the merge is announced. A side without a field majority may still resize, because the merge needs that.

**Test.** `TestResizeWaitsForAMergeUnlessTheMajorityIsLost`. On 7 real nodes the resize was refused, and the export exited with 6.

**Limit.** The announcement ends about 10 s after the last contact. A later resize gives up the other side, as it does any device that is out of range.
