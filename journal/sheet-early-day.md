# The question about an early clock expired at midnight

Found by an independent test of sheets and sums.

**Symptom.** A sheet from a clock that was a day ahead made the sum incomplete that evening. The next morning the same sum was complete without it.

**Cause.** The only evidence was the summing node's date.

**Fix.** A sum that asks the question stores it, for the sheets that it saw and for the device that sent the first. Storing it for the whole day was rejected on paper: one sum on a clock that is behind would put every later sheet in doubt. If no other node sums or names its date before midnight, nothing is stored and nothing is asked.

**Test.** `TestScenarios`: "the question about a clock that is a day ahead outlasts midnight".

**Cost.** After a sum on a node that is a day behind, the sheets so far need one `ceres assign DAY --prefix tally/DAY/`.
