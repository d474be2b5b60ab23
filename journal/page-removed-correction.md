# A removed correction was shown as counted

**Found by** an independent test of the web page. The mesh had the same content as another sheet, and the target of the correction still counted.

**Cause.** The page took any sheet with the content for the result of its outbox entry.

**Fix.** The target must be among the versions of that sheet. Otherwise the card says "Not corrected", and keeps the file.

**Test.** `TestWebPageShowsNoRemovedCorrectionAsCounted`.
