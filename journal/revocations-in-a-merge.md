# Adopted revocations stalled a merge

Found by an independent test of the operator's tools. Two of five devices took the severe step and revoked two of the other three. When the sides met, the third adopted those revocations and was left without a majority. It had the higher rank, so it did not move, and nobody moves to a history without a majority. Its jobs read as not found on the other side for good.

## Fix

A side with a quorum but fewer present members than V2 leaves now invites the other side's devices, which restore its majority. Only adopted revocations cause that state. A side that would lose its quorum too takes the lowest rank, and moves.

Giving both cases the lowest rank would be simpler, but would replace the outcomes of a majority that can still go on.

## Test

`TestHistoriesMergeAlthoughRevocationsEndAMajority` in `internal/verify/sim`.
