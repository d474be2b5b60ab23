# Two small tiles of equal size refuse a route (open)

**Found by** an independent test of the [fix for repeated closures](route-repeated-closure.md), which caused it. Two collections without IDs, with equal counts of under 100 roads, both have a street and a private street of its class 12 m away. `route` refuses the open street.

**Cause.** `getMapRank` gives both private streets one rank, so neither counts as the map's road, and each may be an inexact copy of the open street.

**Attempt.** Accepting an equal rank in `mergeSegments` returns the route, but also a route along a closure that occurs twice: `TestRepeatedInexactCopyIsRefused` fails. The refusal stays, because it is the lesser fault.

**Test.** `TestKnownBugValidMapIsRefused` is expected to fail.
