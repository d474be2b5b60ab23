# Clients stalled on connections that a NAT had dropped

**Found by** an independent test of the clients. After a firewall had silently dropped a client's pooled connections, Python's `run_job` failed after 360 s and Go's `Run` used up its context, although every new connection worked at once.

**Cause.** Python took a pooled connection for each attempt, and the second timeout ended past the retry deadline. Go waited for TCP, whose keep-alive does not run while data is unacknowledged.

**Fix.** Python closes its idle connections whenever an attempt gets no response. On Linux, Go sets `TCP_USER_TIMEOUT` to 150 s, the time in which the keep-alive already ended a connection without pending data. By then its idle connections have expired.

**What failed.** A [timer for each attempt](stall-timer-in-the-go-client.md).

**Cost.** The first attempt still takes its whole timeout: 150 s in Go, and 3 minutes plus the wait in Python. A Go request also fails if the node or a proxy accepts none of its pending bytes for 150 s; `Run` repeats it. On other systems, Go relies on their retransmission timeouts, which I have not measured.

**Tests.** `TestConnectionHasATCPUserTimeout`, `test_retry_after_a_timeout_opens_a_new_connection`. With a real node and nftables, both clients commit their job.
