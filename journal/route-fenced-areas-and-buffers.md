# Fenced parks, "state" and buffers were ignored

**Found by** an independent test of the fixes to the built-in programs. Routes crossed a closed park with `barrier=fence`, a ward with `state: closed`, and the `buffer_m` of a flooded line.

**Cause.** The exception for mapped gates covered areas. `state` was always a province. Only Points were searched for other size keys.

**Fix.** The exception excludes rings, and a `state` with an obstacle word is a status. A size on a flooded line is an error, as is one on an area too narrow to include it.

**Test.** `TestRouteThroughAClosedSiteIsRefused`, `TestUnreadRadiusIsRefused`

**Cost and wrong guesses.** A wider area was taken to include its radius, which [was wrong](route-area-radius.md).
