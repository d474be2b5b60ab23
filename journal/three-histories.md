# Three histories could each move to the next

Found by a review of the project's own records. A history has one rank per fork, so three can outrank each other in a cycle. All their devices then move to views that no longer have members.

## Cause

A history waited only 15 s between two different ranks, on the assumption that the first loser had moved by then.

## Fix

The wait restarts with each notice from a history that still has a majority and whose fork has both ranks. That fork ends without any further rank, so the wait cannot deadlock.

Making only the loser wait failed 14 of 40 seeds: the winner of an open fork must not fix a lower rank either. A cycle remains conceivable if one side takes over 15 s to fix its rank. Waiting for that too could deadlock.

## Test

`TestThreeHistoriesThatMoveSlowlyDoNotLoseInACycle` in `internal/verify/sim` delays all snapshots by 50 s. It failed all 40 seeds without the fix.
