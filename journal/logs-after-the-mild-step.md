# After the mild step, a returning device reverted a publication or a decision

**Found by** an independent test of the operator's tools. Two of three devices were restored from backups and took the mild step. A publication and an assignment were confirmed. The third device returned with later entries of the same logs, and those applied.

**Cause.** The checks for [decisions](restored-decisions.md) and [versions](shared-version-after-gap.md) knew only the severe step. The mild one loses entries too if it trusts restored disks.

**Fix.** Both use the epoch of the latest recovery of either kind.

**Test.** `TestDecisionAfterTheMildStepOverridesARestoredOne`, `TestReturnedVersionAfterTheMildStepReplacesNoPublication`. Both cases pass with three real nodes.

**Cost.** Those after a severe step: one listing of the mesh before the next lookup, one for each `ceres shared`, and each process reads a name's whole log once.
