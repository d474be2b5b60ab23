# Commands succeeded without an effect

Found by an independent test of the fixes to sheets.

**Symptom.** Four commands exited with 0 and changed nothing: a correction after a mistaken `confirm`, `correct --add` after an `undo`, `replace` by a rejected sheet that was already replaced, and `undo` with an old `--decision-count`.

**Cause.** Each guard against a late repetition returned early, and nothing compared the result with the request.

**Fix.** Every command ends in `finishCommand`, which refuses a settled state that lacks the command's effect. It replaces the two refusals in `applyCorrection`. A direct `correct --add` applies again after an undo, because no other command changes the kind. `ceres undo` is a repetition only if the cancellation is the one decision since its count.

**Test.** `TestScenarios`: "a command whose effect is missing is refused", "a correction makes a sheet a delivery again after an undo". `TestRepeatedUndoCancelsOneDecision`. `TestSumEqualsWhatTheCrewsMeant` predicts each refusal.

**Cost.** Repeating a correction or a confirmation of a sheet that has since been replaced gives `invalid_request`.
