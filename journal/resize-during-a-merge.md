# A resize during a merge made an export look complete

**Found by** a review of [the rule for exports after a fork](export-during-an-interrupted-merge.md).

**Symptom.** Two sides met for a moment, `ceres resize` ran on the winner, and all nodes stopped. An export of the winner's directories exited with 0 without the other side's 10 jobs.

**Cause.** The fork's record makes sums and exports wait for unknown devices until a resize. Nothing checked that the merge had ended by then.

**Fix.** A node refuses the first resize after a recorded fork while the merge is announced. A side without a field majority may still resize, because the merge needs that.

**Test.** `TestResizeWaitsForAMergeUnlessTheMajorityIsLost`. On 7 real nodes the resize was refused, and the export exited with 6.

**Limit.** The announcement ends about 10 s after the last contact. A later resize gives up the other side, as it does any device that is out of range.

## A pending resize, and a second one

**Found by** an independent test of these rules, as leads, and reproduced on 7 real nodes.

**Cause.** The node checked once, before it became the leader, which can take a second. A fork that was recorded meanwhile was given up at once. The check also needed a record, and no earlier resize.

A second resize during a merge lost no job in two runs, and both merges finished. It did remove members without waiting for their return, as any resize does.

**Fix.** Every resize is refused on the side that goes on while it merges and has a majority, and the leader checks again before it proposes the view.

**Test.** `TestMergeThatBeginsRefusesAPendingResize`. On real nodes the second resize is refused, and accepted once the merge has ended.
