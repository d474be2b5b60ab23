# Full browser storage forgot files that fitted

**Found by** a developer, from a tester's lead. A reload lost small files that were submitted with a large one, and sent a file again whose result could not be stored.

**Cause.** Writes share a transaction, which one failure aborts. A failed write leaves the older copy, which has no result.

**Fix.** The operations of a failed transaction are repeated singly, and a copy whose result cannot be stored is deleted.

**Test.** `TestWebPageStoresTheFilesThatFit` and `TestWebPageSendsNoRemovedOutboxEntry`, which simulate the errors of IndexedDB.
