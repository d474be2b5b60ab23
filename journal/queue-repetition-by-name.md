# A repeated `submit --queue` reported false mismatches

**Found** by an independent test of the API, which cut the device off during the first command.

**Cause.** That command queued digests. The second could not resolve its names, and the outbox cannot compare a name with a digest.

**Fix.** The command queues `NAME@DIGEST`, and the entry keeps both.

**Test.** `TestNameRepeatsEntryThatWasQueuedWithItsDigest`.
