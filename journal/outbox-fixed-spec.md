# The outbox rejected jobs that it had saved

**Found** by an independent test of the clients. A node was stopped while it submitted 200 jobs with `--shared floods`, and the name was published again before its restart. Two to six committed jobs were then shown as rejected, with the advice to use a new ID.

**Cause.** Each attempt resolved the name, and compared the saved job with the new digest.

**Fix.** The digests are written to the entry's file (format 4) before the first submission. The names stay in it, so that queueing the same job again is still no mismatch.

**Test.** `TestRepeatedAttemptKeepsItsSharedInputs` interrupts the first attempt at each request.

**Cost.** One more synced write of the file for an entry with a name. Earlier releases list a file of format 4 as rejected.
