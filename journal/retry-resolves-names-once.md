# One call of a client committed two jobs

**Found** by an independent test of the clients. A node was killed while Python's `run_job` waited, and its shared input was published again. The retry committed a second job or, under a fixed ID, reported a mismatch with its own.

**Cause.** Each attempt carried the name, and the node resolved it anew. The Go client, program names, job streams and the resubmission after `payload_lost` had the same flaw. A built-in name also changes its digest when the node is upgraded.

**Fix.** Both clients resolve all names before the first attempt, and install a missing module by its digest. Go's `Submit` does too, because `http.Transport` repeats a request.

**Test.** `TestRunResolvesNamesOnce` and `test_resolves_names_once`.

**Cost.** One more request to the node for shared names, and two for a program's name. Digests and modules cost nothing more.
