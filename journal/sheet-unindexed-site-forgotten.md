# A site without an index entry was forgotten after one excused day

Found by an independent test of the clients.

**Symptom.** The last stock count of a site had its own ID, or its node died before indexing it. Two days later the sum was complete without the site.

**Cause.** A sum found counts before the previous day only through the site index, and repaired that only for questions.

**Fix.** A sum lists each earlier day until one has indexed all its stock counts and stored a record of that. A recovery or a fork voids those records. A sum of such a day, or one that lists it as the previous day, indexes what has arrived since.

**Test.** `TestSiteOfAnUnindexedStockCountStaysExpected`.

**Cost.** One record a day. The first sum after an upgrade, a recovery or a fork lists every earlier day, and may then expect sites of the first two releases.

**A late count** that missed the index after that record was found only once its own day or the next was summed. The record's ID now has a hash of the IDs of the day's jobs, from the [listing without outputs](assigned-sheet-content-index.md), so each new job voids it (`TestLateJobOfAnAuditedDayIsExpected`). Three real nodes reported the silent site, and 31a1dc3 was complete.

**A day with only own IDs** was in no record, so no later sum listed it, as an independent test of this fix showed. A sum now finds such a day in that listing, and announces it (`TestSitesOfADayWithOnlyOwnIDsAreExpected`).
