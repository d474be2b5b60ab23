# A site without an index entry was forgotten after one excused day

Found by an independent test of the clients.

**Symptom.** The last stock count of a site had its own ID, or its node died before indexing it. Two days later the sum was complete without the site.

**Cause.** A sum found counts before the previous day only through the site index, and repaired that only for questions.

**Fix.** A sum lists each earlier day until one has indexed all its stock counts and stored a record of that. A recovery or a fork voids those records. A sum of such a day, or one that lists it as the previous day, indexes what has arrived since.

**Test.** `TestSiteOfAnUnindexedStockCountStaysExpected`.

**Cost.** One record a day. The first sum after an upgrade, a recovery or a fork lists every earlier day, and may then expect sites of the first two releases.

**Limit.** A count that misses the index after that record is found only once its own day or the next is summed (`TestKnownBugLateJobOfAnAuditedDayIsNotExpected`). The alternative is that every sum lists every day.

**A day with only own IDs** was in no record, so no later sum listed it, as an independent test of this fix showed. A sum now also lists the previous date, and announces each listed day that has such jobs (`TestSitesOfADayWithOnlyOwnIDsAreExpected`). That costs one more listing after a date without sheets.
