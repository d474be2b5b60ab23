# A counted sheet was shown as removed from the outbox

**Found by** an independent test of the web page. The card of a sheet that was saved without a day and then assigned said "Not counted".

**Cause.** Nothing led from the ID of the queued sheet to the one under `tally/undated/`.

**Fix.** Reading a sheet that does not exist tries the undated ID for its day, name and fingerprint.

**Test.** A case of `TestScenarios`.
