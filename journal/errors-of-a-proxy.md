# The clients gave up after a proxy's 502

**Found by** an independent test of the clients. Behind a reverse proxy, a node's restart ended `ceres run` with exit code 1, although the job committed.

**Cause.** Only 429, 503 and broken connections counted as leaving the job's state unknown.

**Fix.** The Go and Python clients and the page treat 502 and 504 alike.

**Tests.** `TestRunRetriesAfterTheErrorsOfAProxy`, `test_retries_after_the_errors_of_a_proxy`.
