# The Go client's stall timer retried on a dead stream and slowed slow links

**Found by** an independent test of the first fix for [dropped connections](silently-dropped-connections.md), which ended an attempt after 2 minutes without upload progress. If a NAT dropped a job stream that had answered another job, `Run` used up a context of 5 minutes; it had taken 151 s before. Ordinary work took 325 s instead of 240 s on a slow link, and 313 s instead of 157 s through a tunnel.

**Cause.** The retry used the same stream, and its unacknowledged lines stopped TCP's keep-alive. The timer saw neither downloads nor bytes in a socket's or tunnel's buffer, so it ended healthy attempts.

**Fix.** The timer is removed. The kernel, which sees the acknowledgements, ends a dead connection.

**Tests.** `TestRunDoesNotRepeatASlowAttempt` replaces the test of the timer. On a real node, the dropped stream's job returns in about 150 s again.
