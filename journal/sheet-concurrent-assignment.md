# An assignment was lost to a concurrent correction

Found by an independent test of sheets and sums.

**Symptom.** 14 of 20 deliveries stayed in the sum after `assign none`.

**Cause.** The correction copied the day before the assignment, which listed the versions before the correction.

**Fix.** [Versions in different days](sheet-correction-on-other-day.md) are a question. At first the check of `decision_count` refused the assignment; it now lets it move an unseen correction.

**Test.** `TestSumFollowsTheManual`, in `correctConcurrently`.
