# The page said "Healthy" beside a lost device

**Found by** an independent test of the web page. Another device had joined meanwhile.

**Cause.** The badge showed only the node's own problems.

**Fix.** It also counts the lost devices that the Mesh tab lists, or those missing from the field size.

**Test.** `TestWebPageIsNotHealthyWithALostDevice`.
