# Usual formulas could not be checked

**Found by** an independent test of the fixes to the built-in programs. `IF(C2="",0,C2-D2)`, an `IF` of two arguments, and `SUM` or `IFERROR` over a dash were refused. No release had this.

**Cause.** The evaluator did not record text, so it could not tell an empty cell from a name.

**Fix.** It records the runs of text in each column. Text is not empty, is ignored by `SUM`, and is an error in arithmetic.

**Test.** `TestFormulasOnEmptyAndTextCellsAreChecked`

**Cost and wrong guesses.** Accepting either branch of an unknown condition would pass a stale 0. `TestFormulaResultIsChecked` matched only the word "formula", and now tells a stale result from an unchecked one.
