# Fork checks that had become weaker

Found by second readers of the checks that changed with the ranking of forks.

- `checkYield` let any device that called itself abandoned give up its history without a fork. That is now the counted exemption `abandoned-return`. It needs a view that the simulator knows as the first history's, with at least a third of the device's field size.
- It judged the winner with the protocol's own `ClassifyQuorum`, so a mistake there could not show. The simulator now classifies each view when it is first installed, by the processes that run and are in range.
- `forked-rerun` was sampled only when the first device moved, which could excuse a run that the meeting had caused. It must now hold when the cut heals, too.
- `TestSevereRecoveryAfterLostMajority` checks the erased disk and the member count again. `TestAbandonedMajorityRejoinsWithItsJobs` has the newer ending.
- `TestCrossedMovesWithAMajoritySide` is the original form of `crossed-moves`.
- `TestUnknownProgramNameIsAUsageErrorBesideARunningNode` covers the bare name that `TestUsageErrors` can no longer try without a node.

The system passed all of them unchanged.
