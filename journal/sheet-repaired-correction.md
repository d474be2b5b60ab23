# A repaired correction erased the other totals

Found by an independent test of sheets and sums.

**Symptom.** A correction with one of three rows was rejected for a typing error. Its repair replaced the whole sheet without a question.

**Cause.** The sender checked for dropped totals, but the resolver followed the replacement through the rejected version.

**Fix.** The resolver follows a path through rejected or withdrawn versions only to a sheet that keeps the totals of the last live one.

**Test.** `TestScenarios`: "a partial correction after a rejected one is asked about".
