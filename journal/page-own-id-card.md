# The card of a sheet with its own job ID was read only once

**Found by** an independent test of the web page. After `ceres assign`, each Withdraw failed with an outdated `decision_count`.

**Cause.** Such a read lists the mesh, so the page never repeated it.

**Fix.** It is repeated after a refused decision, and after a pause of 20 times its usual duration, at least 5 s.

**Test.** `TestWebPageRereadsASheetWithItsOwnID`.
