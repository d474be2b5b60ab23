# A withdrawn correction counted again when it was resent

Found by an independent test of sheets and sums.

**Symptom.** A queued copy of a correction, or a repetition of the command, cancelled its withdrawal: 48,000 kg for 500.

**Cause.** Each sending wrote a new intent to replace, which clears a withdrawal.

**Fix.** A correction whose log names that target, followed by another decision, writes nothing. At first the request then succeeded, and the randomized test found a crew that had meant to restore the version. So it is refused. A queued copy of a replaced version is asked about, because its sender may have meant to restore it.

**Test.** `TestScenarios`: "a withdrawn or undone correction stays so when it is sent again".

**Cost.** `correct` no longer restores a withdrawn sheet, or repeats a reverted correction; `undo` and `replace` do.
