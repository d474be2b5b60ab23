# A repeated enqueue was rejected after a publication

Suspected by an independent test of the clients. On three real nodes, the Python client queued a job with a named shared input, and lost the response. The node submitted the job, the name was published again, and the client's retry queued the job once more. That entry became `rejected`, and `status` reported `outbox_rejected`, although the job had committed once. Without the publication the outbox emptied. The Go client sends the same request; it was not run.

## Cause

`Submit` resolves names before its first attempt. An enqueue cannot, because it must work while cut off, so the outbox resolves them for each entry. A finished entry leaves no trace, and its repetition looks like a new request for the new version under a used ID.

## Fix

Accepting any version for a retry would silently drop a job whose first attempt never arrived, if its ID had run with an older version. That was tried and undone: the repetition equals, byte for byte, a deliberate request for the new version, so no rule can accept the one and reject the other.

The request therefore has an ID, which the commands, the page and the Python client draw before their first attempt. When such an entry leaves, the outbox keeps an empty file named by its hash for 30 days, as it does for a removed one. It does so only for routes and for jobs with shared inputs, because any other repetition has the same spec.

## Test

`TestRepeatedEnqueueIsRecognizedAfterAPublication` in `internal/outbox`.
