# The Python client ran out of file descriptors

**Found** by an independent test of the API, which queued 1,500 jobs with random IDs.

**Cause.** A request that is not idempotent opened a new connection, and then added it to the pool.

**Fix.** It closes that connection.

**Test.** `test_request_that_is_not_idempotent_adds_no_idle_connection`.
