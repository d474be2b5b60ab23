# An open route ignored a new flood layer

**Found by** an independent test of the web page. The route stayed without a warning, also after a reload on a cut-off node.

**Cause.** The maps were compared once, and a failed listing meant that none was newer.

**Fix.** An open route's warning follows the listing, and says so if that has failed or is 10 s old.

**Cost.** One listing of the published files every 2 s while a route is displayed.

**Test.** `TestWebPageRechecksTheMapsOfAnOpenRoute`.
