# A late correction of a job with its own ID stayed in the outbox

**Found by** an independent test of the clients; 0.2.0 did not have it. The entry was rejected as "not in effect" although the mesh had the sheet, and every sum exited with 10.

**Cause.** "The queued ID names a day" stood for "the request is queued", so such a correction skipped every rule for queued requests.

**Fix.** A request has the field `isQueued`.

**Test.** A case of `TestSheetsThatHaveWaited`.
