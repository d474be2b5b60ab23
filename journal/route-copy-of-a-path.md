# A closed copy of a footbridge closed nothing

**Found by** an independent test of the clients. On foot, a route crossed a `footway` whose exact copy said `"status": "collapsed"`, with exit code 0. 0.2.0 has this.

**Cause.** Only a closed line of a class for vehicles closed its copies.

**Fix.** Exact copies combine to the most restrictive, for every class and for one-way rules. Ways with different OpenStreetMap IDs are not copies, a footway on the positions of a street of the same map does not close it, and opposite one-way lines of one map both stay open.

**Test.** `TestExactCopiesCombineToTheMostRestrictive`, `TestOverlappingRoadsOfOneMapStayOpen`

**Wrong guess.** Equal IDs were first taken for proof of a copy. osmium writes a roundabout as a line and as an area with one ID, so two overlapping exports closed every roundabout to trucks.

**Cost.** With the other fixes of copies and keys, the module grew by 56 KB, so the largest input fell from 4.558 to 4.502 MB. The largest maps take up to 1 MiB more, and 55,000 short roads 1.75 MiB more; the peak was 13.5 MiB. Their time did not change measurably on a busy machine.
