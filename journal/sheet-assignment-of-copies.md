# `assign` moved an equal sheet of an earlier release

Found by an independent test of upgrades.

**Symptom.** Assigning one of two equal or similar old sheets took the other out of its day's complete sum.

**Cause.** As in [the undone replacement](sheet-assignment-after-undo.md): a request also loads the original of a copy.

**Fix.** The same. Copies whose original is in another day [are asked about](sheet-withdrawn-copy.md).

**Test.** `TestScenarios`: "an assignment leaves an equal job".
