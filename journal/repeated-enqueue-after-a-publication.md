# A repeated enqueue is rejected after a publication

Suspected by an independent test of the clients. It is open. On three real nodes, the Python client queued a job with a named shared input, and lost the response. The node submitted the job, the name was published again, and the client's retry queued the job once more. That entry became `rejected`, and `status` reported `outbox_rejected`, although the job had committed once. Without the publication the outbox emptied. The Go client sends the same request; it was not run.

## Cause

`Submit` resolves names before its first attempt. An enqueue cannot, because it must work while cut off, so the outbox resolves them for each entry. A finished entry leaves no trace, and its repetition looks like a new request for the new version under a used ID.

## Why it is not fixed

Accepting any version for a retry would silently drop a job whose first attempt never arrived, if its ID had run with an older version. That was tried and undone: it passes the test, whose repetition equals, byte for byte, a deliberate request for the new version. No rule can accept the one and reject the other, and a false rejection is the safer error. A fix needs a request ID that the outbox keeps on disk after the entry has gone, which was not built. A caller that passes digests is not affected.

## Test

`TestKnownBugRepeatedEnqueueIsRejectedAfterAPublication` in `internal/outbox` is expected to fail.
