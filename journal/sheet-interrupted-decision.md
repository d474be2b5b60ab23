# `undo` cancelled a part of a repeated `replace`

Found by an independent test of sheets and sums.

**Symptom.** A replacement of three sheets was interrupted and repeated. After `undo`, those of the first attempt stayed out.

**Cause.** Each attempt had its own token.

**Fix.** `replace` and `assign` take the token of the sheet's latest decision if they complete that.

**Test.** `TestUndoCancelsAllAttemptsOfADecision`.
