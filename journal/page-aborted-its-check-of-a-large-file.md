# One large published file stopped the page's routes

**Found by** an independent test of the clients. With a published archive of 6 MB and links of 5 Mbit/s, a route said "cannot check whether survey is a map" for over 180 s on a node that lacked the file.

**Cause.** The [check](page-layer-without-file-name.md) aborted its request after 5 s. The node fetches a whole file before it answers, and an abort discards that transfer.

**Fix.** Callers still wait 5 s, but share one request per file, which continues for up to 120 s. These requests run one at a time, smallest file first, because six would occupy all of a browser's connections. The same run committed its route 12 s after `route` was selected.

**Regression.** An independent test of the clients saw the check of a new file of 22 bytes wait 145 s behind two unticked archives. Files of up to 1 MiB now have a queue of their own, and the same route took 6 s. A larger new file still waited its turn behind unticked ones. A route that needs a large file now aborts the checks of those that no route has waited for, and a later refresh repeats them. Checking both at once was rejected on paper: on a slow link both would time out.

**Cost.** A request on a dead connection delays the later checks by up to 120 s, as it does an upload. A file of 8 MiB needs 0.56 Mbit/s; below that, untick it.

**Tests.** `TestWebPageChecksALargeFileBeforeAnUntickedOne`, `TestWebPageChecksASmallFileBesideAnUntickedLargeOne`, `TestWebPageRoutesBesideFilesThatTheNodeFetchesSlowly`.
