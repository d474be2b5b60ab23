# `--timeout` did not end a request to a suspended node

**Found** by an independent test, in which `--timeout 5s` waited 94 s on a paused node. SIGSTOP during a request reproduces such a wait. `run` also waits after `ceres pause`, but for a job that is saved.

**Cause.** The timeout stops retries, not a transfer in progress. The status request that tells a slow transfer from a missing majority had no timeout of its own.

**Fix.** It has one, and its expiry ends the request.

**Test.** `TestTimeoutEndsRequestToSuspendedNode`.
