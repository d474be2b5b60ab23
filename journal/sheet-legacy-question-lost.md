# A correction closed a question of the first two releases

Found by an independent test of the operator's tools.

**Symptom.** `correct` on an undecided old sheet, as the upgrade steps advise, made two stock counts of one site add.

**Cause.** The question belonged to the replaced version, and old sheets otherwise add to each other. A revision, and a `confirm` or `replace` that named a third sheet, closed it too.

**Fix.** Corrections inherit such a question. If it names a live sheet, only an answer about that sheet closes it. Old versions are compared without the revisions of later releases.

**Test.** `TestLegacyQuestionClosesOnlyWithItsAnswer`.

**Cost.** A question that 0.2.0 closed in this way is asked again.
