# Forked Python processes got each other's jobs

**Found** by an independent test of the API, with a `multiprocessing.Pool`.

**Cause.** The children inherited the parent's idle connection.

**Fix.** Each process ID has its own pool.

**Test.** `test_forked_process_opens_its_own_connection`.
