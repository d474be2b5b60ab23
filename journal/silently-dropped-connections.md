# Clients stalled on connections that a NAT had dropped

**Found by** an independent test of the clients. After a firewall had silently dropped a client's pooled connections, Python's `run_job` failed after 360 s and Go's `Run` used up its context, although every new connection worked at once.

**Cause.** Python took a pooled connection for each attempt, and the second timeout ended past the retry deadline. Go's `Run` and `WaitForJob` gave an attempt no timeout.

**Fix.** Python closes its idle connections whenever an attempt gets no response. Go ends an attempt after 2 minutes without upload progress, with the timer that program uploads already had. By then its idle connections have expired. Each stall doubles the timeout, so an upload whose progress a proxy hides still ends. I did not use `TCP_USER_TIMEOUT`: it is specific to Linux, and would also end requests that must not be repeated.

**Cost.** The first attempt still takes its whole timeout: 2 minutes in Go, and 3 plus the wait in Python. An upload that a buffering proxy holds for over 2 minutes is sent again. Go's single attempts (`Submit`, the reads) are bounded only by their context.

**Tests.** `TestRunRetriesOnlyAStalledAttempt`, `test_retry_after_a_timeout_opens_a_new_connection`.
