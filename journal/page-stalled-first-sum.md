# A stalled first sum was shown as current

**Found by** an independent test of the web page. The response to "Add up again" was held for 31 s, and read "complete" with totals that had been corrected meanwhile.

**Cause.** Each reload forgot the earlier durations, so the stall was taken for the usual duration.

**Fix.** Durations outlast a reload, and the usual duration is 0 until three are known. "As of" is the time of the request.

Three stalls in a row still passed for a slow sum. So a duration is now the node's own, from `Server-Timing`, plus the transfer of the body.

**Tests.** `TestWebPageShowsNoStalledFirstSumAsComplete`, `TestWebPageShowsNoRepeatedlyStalledSumAsComplete`.

**Cost.** If a sum takes over 6 s, the first two of a visit read "may be out of date". Three stalls in a row within the body or the node look like a slow link or a slow sum.

**Limit.** A page cannot tell three responses that each stall for a minute from a link on which each takes a minute: it sees the same bytes at the same times. A second request that confirms the sum can stall too. So any bound that rejects the stalls lets no sum read "complete" on that link. The page shows the time of the request. `TestKnownBugWebPageTakesStallsWithinASumForItsDuration` shows the limit.
