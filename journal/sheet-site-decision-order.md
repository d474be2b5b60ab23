# A back-dated `sites close` cancelled a later `expect`

Found by an independent test of sheets and sums.

**Symptom.** The sum was complete without a site that was expected from that day.

**Cause.** Decisions about sites applied in the order of the log.

**Fix.** They apply in the order of their days.

**Test.** `TestScenarios`: "decisions about a site apply in the order of their days".
