# `sites expect` did not cancel a planned closure

Found by an independent test of the fixes to sheets.

**Symptom.** After `close` for tomorrow and then `expect`, tomorrow was complete without the site.

**Cause.** [Sorting decisions by day](sheet-site-decision-order.md) put the older closure last.

**Fix.** An expectation overrides a closure that is earlier by day or in the log.

**Test.** `TestScenarios`: "expecting a site cancels an earlier closure that names a later day".
