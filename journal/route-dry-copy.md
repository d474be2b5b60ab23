# A dry copy of a road lifted its restrictions

**Found by** an independent test of the clients. A survey layer with `"flooded": false` sent a truck against a one-way street, over a footbridge and up steps. 0.2.0 has this.

**Cause.** A line without `highway` is a road for every profile in both directions, also on top of a mapped road.

**Fix.** Where such a line has the positions of a mapped road, it passes its restrictions to that road and is removed. Within 1 m of a restricted road it is [an error](route-inexact-copy.md). A road's notes also apply to a route on its copy.

**Test.** `TestExactCopiesCombineToTheMostRestrictive`, `TestCopyDoesNotHideANote`

**Wrong guess.** Keeping the copy with the restrictions of its original changed or refused 5 of 111 routes on real maps with a complete survey layer. Removing it changes none.

**Cost.** Such a line no longer opens a path to trucks. One that is over 1 m from the path is still a new road.
